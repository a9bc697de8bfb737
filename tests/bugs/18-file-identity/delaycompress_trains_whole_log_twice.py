"""logrotate's usual `compress` with `delaycompress`: each night clicks.log.1 becomes
clicks.log.2.gz, and clicks.log becomes clicks.log.1. If the pass has seen the live log at 32
lengths or more in the day, it trains the whole of yesterday's log a second time, with no warning.

With --hourly there are 40 trained files such as clicks.log.2027-01-07-13, and the oldest are
compressed: they are trained again. With --control there are 10 lengths or files in place of 40.
"""
# Variants: --hourly

import gzip
import itertools
import os
import sys
import time

import numpy as np

import paceline

from verdict import conclude, on_cluster


def main(job, scratch, control):
    log, written, looks = scratch / "clicks.log", 0, 10 if control else 40
    minutes = itertools.count(int(time.time()) - 86_400, 60)  # So no file must come to rest.
    worker = paceline.connect(job)
    seen = worker.sparse("seen", dim=1)

    def append(path):
        nonlocal written
        with path.open("a") as file:
            file.writelines(f"{row},some,fields\n" for row in range(written, written + 20))
        os.utime(path, (now := next(minutes), now))
        written += 20

    def compress(path, name):
        path.with_name(name).write_bytes(gzip.compress(path.read_bytes()))
        path.unlink()

    def train():
        for step, lines in worker.steps(paceline.FilePass("clicks", scratch, batch=64)):
            rows = [int(line.split(",")[0]) for line in lines]
            step.push({seen: (rows, np.ones(len(rows)))})

    if "--hourly" in sys.argv:
        hours = [f"clicks.log.2027-01-0{1 + hour // 24}-{hour % 24:02}" for hour in range(looks)]
        for name in hours:
            append(scratch / name)
            train()
        for name in hours[:5]:
            compress(scratch / name, f"{name}.gz")
    else:
        for day in range(2):
            for _ in range(looks):
                append(log)
                train()
            append(log)  # These come after the last look.
            if day:
                compress(scratch / "clicks.log.1", "clicks.log.2.gz")
            log.rename(scratch / "clicks.log.1")
    train()
    worker.close()

    counts = paceline.observe(job).read({"seen": np.arange(written)})["seen"].ravel()
    print(f"expected: each of the {written} lines in the folder is trained once")
    print(f"seen: {(counts == 0).sum()} never trained, {(counts > 1).sum()} more than once")
    print(f"warnings in status: {paceline.status(job)['warnings']}")
    return bool((counts != 1).any())


if __name__ == "__main__":
    conclude(on_cluster, main)
