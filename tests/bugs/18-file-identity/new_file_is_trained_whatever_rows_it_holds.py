"""Each day's export has new rows, and then those of the day before. It is a new file, so all of it
is trained. With --control it has only the new rows.

Promise: docs/data.md (The contract): any other file is new, whatever rows it holds
"""

import os

import paceline

from verdict import conclude, on_cluster


def main(job, scratch, control):
    seen = []
    for day in 1, 2:
        rows = range(100 * day - 100 if control else 0, 100 * day)
        (scratch / f"day{day}.csv").write_text("".join(f"{row}\n" for row in reversed(rows)))
        os.utime(scratch / f"day{day}.csv", (1e9, 1e9))
        with paceline.connect(job) as worker:
            for step, lines in worker.steps(paceline.FilePass("p", scratch, 64)):
                seen.extend(map(int, lines))
                step.push()
    return sorted(seen) != sorted([*range(100), *range(100 if control else 0, 200)])


if __name__ == "__main__":
    conclude(on_cluster, main)
