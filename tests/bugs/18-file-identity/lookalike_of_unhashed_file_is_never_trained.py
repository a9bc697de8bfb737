"""A worker trains a file of over 4 MiB, and leaves before the file's hash is saved. A later file
with the same name, size, and first and last 16 KiB passes for it, and is never trained.
With --control the worker's loop runs to its end.
"""

# Open: expected to fail.

import os
import shutil

import paceline

from verdict import conclude, on_cluster


def main(job, scratch, control):
    ends, seen = ("7" * 999 + "\n") * 4000, set()
    for day in 1, 2:
        (folder := scratch / str(day)).mkdir()
        (folder / "clicks.csv").write_text(f"{ends}{day}\n{ends}")
        os.utime(folder / "clicks.csv", (day, day))
        with paceline.connect(job) as worker:
            for step, lines in worker.steps(paceline.FilePass("p", scratch, 10_000)):
                seen |= {line[0] for line in lines}
                step.push().wait()
                if not control:
                    break
        shutil.rmtree(folder)
    print(f"expected: lines that begin with 1, 2 and 7\nseen: {sorted(seen)}")
    return seen != {"1", "2", "7"}


if __name__ == "__main__":
    conclude(on_cluster, main)
