"""Two files have the same path, time, size, and first and last 16 KiB, and differ in the middle. If
the first is deleted before the second comes, the second passes for it, and is never trained. With
--control their times differ.
"""

import os

import paceline

from verdict import conclude, on_cluster


def main(job, scratch, control):
    ends, seen = "7\n" * 10_000, set()
    for day in 1, 2:
        path = scratch / "clicks.csv"
        path.write_text(f"{ends}{day}\n{ends}")
        os.utime(path, (day, day) if control else (0, 0))
        with paceline.connect(job) as worker:
            try:
                for step, lines in worker.steps(paceline.FilePass("p", scratch, 10_000)):
                    seen |= set(lines)
                    step.push()
            except paceline.InvalidArgument as refusal:
                print(f"refused: {refusal}")
                return "has changed since" not in str(refusal)
        path.unlink()
    print(f"expected: the lines 1, 2 and 7, or a refusal\nseen: {sorted(seen)}")
    return seen != {"1", "2", "7"}


if __name__ == "__main__":
    conclude(on_cluster, main)
