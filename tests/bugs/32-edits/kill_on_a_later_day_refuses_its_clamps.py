"""A daily script has a pretraining pass and then a FilePass, and clamps after each. Day 2 is killed
amid its files, and its restart is refused.

With --joins a second worker joins amid day 2 instead. In the control there is no fault.
Promise: docs/pytorch.md: an edit outside epochs is made once in each run
Kind: needless error
"""
# Variants: --joins

import os
import signal
import sys

from one_weight import is_wrong, launch

import paceline

import forks
import verdict


def day(job, folder, number, fault=lambda: None):
    with launch(job, run=f"day {number}") as script:
        script.train_pass("pretraining", 2, if_begun="continue")
        script.clamp(0.5, "first clamp")
        for at, _ in enumerate(script.optimizer.steps(paceline.FilePass("logs", folder, 1))):
            if at == 2:
                fault()
            script.step()
        script.clamp(1, "last clamp")


def main(job, scratch, control):
    joins, is_amid = "--joins" in sys.argv and not control, forks.mp.Event()

    def kill():
        os.kill(os.getpid(), signal.SIGKILL)

    for number in range(4):
        (file := scratch / f"{number}.txt").write_text(f"{number}\n" * (200 if joins else 6))
        os.utime(file, (0, 0))
        if number == 2 and joins:
            first = forks.start(day, job, scratch, 2, is_amid.set)
            forks.wait(is_amid)
            forks.finish(first, forks.start(day, job, scratch, 2))
        elif number == 2 and not control:
            forks.start(day, job, scratch, 2, kill).join()
        forks.finish(forks.start(day, job, scratch, number))
    return is_wrong(job, 1)


verdict.conclude(verdict.on_cluster, main)
