"""The retired end of a log is skipped when it comes again under a name that ends in a number.

clicks.log is trained, grows, and vanishes before the turn of its new lines. It is retired, and
later restored as recovered-20270108. In the control the name is recovered-20270108.log.
"""

import paceline

import verdict
from counted_rows import is_broken, put, text, train


def main(job, folder, control):
    log = folder / "clicks.log"
    put(log, text(range(3000)))
    train(job, folder)
    put(log, text(range(6000)))
    put(folder / "a.log", text(range(6000, 20000)))
    train(job, folder, steps=1)
    log.rename(folder / ".lost")
    train(job, folder)
    paceline.retire("clicks", "clicks.log", job=job)
    put(folder / f"recovered-20270108{'.log' if control else ''}", text(range(6000)))
    train(job, folder)
    return is_broken(job, 20000)


verdict.conclude(verdict.on_cluster, main)
