"""log4j, logback, Go's lumberjack and logrotate's `extension` put the date before the suffix:
clicks.log is renamed to clicks-2027-01-07-1.log, and compressed at once. The pass trains all that
it had trained of the live log a second time, with no warning. So it does with logrotate's `olddir`
(--olddir). With --control the old log is named clicks.log-20270107.gz.
"""
# Variants: --olddir

import gzip
import sys

import numpy as np

import paceline

from verdict import conclude, on_cluster


def main(job, scratch, control):
    log, written = scratch / "clicks.log", 0
    (scratch / "old").mkdir()
    name = "old/clicks.log-2027010{}" if "--olddir" in sys.argv else "clicks-2027-01-0{}-1.log"
    name = "clicks.log-2027010{}" if control else name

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

    for day in 1, 2:
        append()
        train()
        old = log.rename(scratch / name.format(day))
        old.with_name(old.name + ".gz").write_bytes(gzip.compress(old.read_bytes()))
        old.unlink()
    append()
    train()

    counts = paceline.observe(job).read({"seen": np.arange(written)})["seen"].ravel()
    print(f"expected: each of the {written} lines in the folder is trained once")
    print(f"seen: {(counts == 0).sum()} never trained, {(counts > 1).sum()} more than once")
    print(f"warnings in status: {paceline.status(job)['warnings']}")
    return bool((counts != 1).any())


if __name__ == "__main__":
    conclude(on_cluster, main)
