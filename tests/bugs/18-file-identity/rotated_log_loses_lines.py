"""A log that is rotated in the usual way (rename it, start a new one) loses lines. If the old log
got lines since the pass last looked, the new log is refused as "edited". At the next rotation the
pass forgets that it set those lines aside, so they are never trained and `status` shows no warning.
With --control the pass looks at each log once more before its rename.
"""

import numpy as np

import paceline

from verdict import conclude, on_cluster


def main(job, scratch, control):
    log, written = scratch / "clicks.log", 0

    def append():
        nonlocal written
        with log.open("a") as file:
            file.writelines(f"{row},some,fields\n" for row in range(written, written + 100))
        written += 100

    def train():
        with paceline.connect(job) as worker:
            seen = worker.sparse("seen", dim=1)
            for step, lines in worker.steps(paceline.FilePass("clicks", scratch, batch=64)):
                rows = [int(line.split(",")[0]) for line in lines]
                step.push({seen: (rows, np.ones(len(rows)))})

    for day in range(1, 5):
        append()
        train()
        append()
        if control:
            train()
        log.rename(f"{log}-2027010{day}")
    train()
    train()

    on_disk = sum(len(path.read_text().splitlines()) for path in scratch.iterdir())
    assert on_disk == written
    counts = paceline.observe(job).read({"seen": np.arange(written)})["seen"].ravel()
    warnings = paceline.status(job)["warnings"]
    print(f"expected: each of the {written} lines in the folder is trained once")
    print(f"seen: {(counts == 0).sum()} never trained, {(counts > 1).sum()} more than once")
    print(f"warnings in status: {warnings}")
    return bool((counts != 1).any())


if __name__ == "__main__":
    conclude(on_cluster, main)
