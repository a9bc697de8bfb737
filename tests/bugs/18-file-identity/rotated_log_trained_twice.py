"""A log of under 4 KiB is trained, gets its last lines and is renamed, and a new one is started.
All of the old log is trained again. With --control it gets no more lines before it is renamed.
"""

import numpy as np

import paceline

from verdict import conclude, on_cluster


def append(path, rows):
    with path.open("a") as file:
        file.writelines(f"{row}\n" for row in rows)


def main(job, scratch, control):
    def train():
        with paceline.connect(job) as worker:
            seen = worker.sparse("seen", dim=1)
            for step, lines in worker.steps(paceline.FilePass("clicks", scratch, 64)):
                step.push({seen: (list(map(int, lines)), np.ones(len(lines)))})

    log = scratch / "clicks.log"
    append(log, range(1000))
    train()
    append(log, () if control else range(1000, 1020))
    log.rename(scratch / "clicks.log.1")
    append(log, range(2000, 2010))
    train()
    counts = paceline.observe(job).read({"seen": np.arange(1000)})["seen"]
    print(f"expected: the first 1000 lines once each\nseen: {(counts > 1).sum()} more than once")
    return bool((counts != 1).any())


if __name__ == "__main__":
    conclude(on_cluster, main)
