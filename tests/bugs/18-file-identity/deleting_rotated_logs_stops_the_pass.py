"""logrotate makes clicks.log.1.gz each night, the pass trains the folder, and the trained archive
is deleted, as docs/data.md allows. After a night or two, each new clicks.log.1.gz is refused as
"changed since it was trained", although it begins with the bytes that the pass knows of the live
log. With --copytruncate the same follows from `copytruncate` with `rotate 1`.
With --control the archives have dates in their names.
"""
# Variants: --copytruncate

import gzip
import itertools
import os
import sys
import time
from contextlib import suppress

import numpy as np

import paceline

from verdict import conclude, on_cluster


def main(job, scratch, control):
    log, written, copies = scratch / "clicks.log", 0, "--copytruncate" in sys.argv
    minutes = itertools.count(int(time.time()) - 86_400, 60)  # So no file must come to rest.

    def append():
        nonlocal written
        with log.open("a") as file:
            file.writelines(f"{row},some,fields\n" for row in range(written, written + 100))
        written += 100

    def train():
        for path in scratch.iterdir():
            os.utime(path, (now := next(minutes), now))
        with paceline.connect(job) as worker, suppress(paceline.InvalidArgument):
            seen = worker.sparse("seen", dim=1)
            for step, lines in worker.steps(paceline.FilePass("clicks", scratch, batch=64)):
                rows = [int(line.split(",")[0]) for line in lines]
                step.push({seen: (rows, np.ones(len(rows)))})

    for day in range(1, 5):
        append()
        suffix = f"-2027010{day}" if control else ".1"
        old = scratch / f"clicks.log{suffix}{'' if copies else '.gz'}"
        old.write_bytes(log.read_bytes() if copies else gzip.compress(log.read_bytes()))
        os.truncate(log, 0) if copies else log.unlink()
        append()
        train()
        old.unlink()

    counts = paceline.observe(job).read({"seen": np.arange(written)})["seen"].ravel()
    print(f"expected: each of the {written} lines is trained once")
    print(f"seen: {(counts == 0).sum()} never trained, {(counts > 1).sum()} more than once")
    print(f"warnings in status: {paceline.status(job)['warnings']}")
    return bool((counts != 1).any())


if __name__ == "__main__":
    conclude(on_cluster, main)
