"""A log that was unfinished at its first rotation is trained again at its second, on a mirror.

The mirror keeps no times (scp, cp -r, a sync through an object store), and logrotate has olddir.
A worker is stopped in clicks.log, and finishes it as old/clicks.log.1. As old/clicks.log.2 it is
trained again. In the control the first worker finishes the log.
"""

import verdict
from counted_rows import is_broken, put, text, train


def main(job, folder, control):
    days = [text(range(n, n + 3000)) for n in (0, 3000, 6000)]
    names = "clicks.log", "old/clicks.log.1", "old/clicks.log.2"
    for day in range(3):
        for age in range(day + 1):
            put(folder / names[age], days[day - age])
        train(job, folder, steps=2 if day == 0 and not control else None)
    return is_broken(job, 9000)


verdict.conclude(verdict.on_cluster, main)
