"""Each run fetches the log into a fresh folder, as `cp -p clicks.log $(mktemp -d)` does, and trains
on that. A log of under 4 KiB that has both grown and moved is taken for a new file: all its old
lines are trained again at each run, with no warning. With --control each day begins a new log.
"""

import shutil

import numpy as np

import paceline

from verdict import conclude, on_cluster


def main(job, scratch, control):
    log = scratch / "clicks.log"
    for run in range(3):
        with log.open("w" if control else "a") as file:
            file.writelines(f"{row},some,fields\n" for row in range(100 * run, 100 * run + 100))
        (folder := scratch / f"run{run}").mkdir()
        shutil.copy2(log, folder)
        with paceline.connect(job) as worker:
            seen = worker.sparse("seen", dim=1)
            for step, lines in worker.steps(paceline.FilePass("clicks", folder, batch=64)):
                rows = [int(line.split(",")[0]) for line in lines]
                step.push({seen: (rows, np.ones(len(rows)))})
        # Its inode stays in use, since the next copy could otherwise get it by luck.
        (folder / log.name).rename(scratch / f"done{run}")

    counts = paceline.observe(job).read({"seen": np.arange(300)})["seen"].ravel()
    print("expected: each of the 300 lines is trained once")
    print(f"seen: {(counts == 0).sum()} never trained, {(counts > 1).sum()} more than once")
    print(f"warnings in status: {paceline.status(job)['warnings']}")
    return bool((counts != 1).any())


if __name__ == "__main__":
    conclude(on_cluster, main)
