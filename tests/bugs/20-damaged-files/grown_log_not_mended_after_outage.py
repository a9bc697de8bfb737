"""A worker is restarted half way through a log that has grown meanwhile, and then the log is out of
reach for a moment. When it is back, only its new lines are trained. The older lines that were set
aside never are, though the good file is there. With --control the log has not grown.
"""

from contextlib import suppress

import numpy as np

import paceline

from verdict import conclude, on_cluster

ROWS = 100_000


def main(job, scratch, control):
    (folder := scratch / "clicks").mkdir()
    log, written = folder / "clicks.log", 0

    def append(count):
        nonlocal written
        with log.open("a") as file:
            file.writelines(f"{row},{'x' * 200}\n" for row in range(written, written + count))
        written += count

    def train(after_first_step=lambda: False):
        with paceline.connect(job) as worker, suppress(paceline.InvalidArgument):
            seen = worker.sparse("seen", dim=1)
            for step, lines in worker.steps(paceline.FilePass("clicks", folder, batch=2000)):
                rows = [int(line.split(",")[0]) for line in lines]
                step.push({seen: (rows, np.ones(len(rows)))})
                if after_first_step():
                    break

    def go_away():
        if log.exists():
            log.rename(scratch / "away")

    append(ROWS)
    train(lambda: True)
    append(0 if control else 100)
    train(go_away)
    assert paceline.status(job)["warnings"]
    (scratch / "away").rename(log)
    train()
    train()
    counts = paceline.observe(job).read({"seen": np.arange(written)})["seen"].ravel()
    print(f"expected: once the log is back, each of its {written} lines has been trained once")
    print(f"seen: {(counts == 0).sum()} never trained, {(counts > 1).sum()} more than once")
    print(f"warnings in status: {paceline.status(job)['warnings']}")
    return bool((counts != 1).any())


if __name__ == "__main__":
    conclude(on_cluster, main)
