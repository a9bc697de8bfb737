"""Text that was retired untrained is skipped under a name of its own, if it has its old time.

day1.csv vanishes before its turn, and is retired. It is then restored from a backup as `cp -p`,
`rsync -a`, `tar x` or `mv` would, as day1-again.csv. In the control it gets a new time.
"""

import shutil

import paceline

import verdict
from counted_rows import is_broken, put, text, train


def main(job, folder, control):
    data, backup = folder / "data", folder / "backup"
    put(data / "day0.csv", text(range(20000)))
    put(data / "day1.csv", text(range(20000, 25000)))
    train(job, data, steps=1)
    (data / "day1.csv").rename(backup)
    train(job, data)
    paceline.retire("clicks", "day1.csv", job=job)
    if control:
        put(data / "day1-again.csv", backup.read_bytes())
    else:
        shutil.copy2(backup, data / "day1-again.csv")
    train(job, data)
    train(job, data)
    return is_broken(job, 25000)


verdict.conclude(verdict.on_cluster, main)
