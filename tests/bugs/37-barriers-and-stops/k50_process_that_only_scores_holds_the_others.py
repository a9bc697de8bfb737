"""A process that has an Optimizer and only scores must not hold another's named edit.

With --barrier it has no Optimizer, and passes a barrier in lockstep. It scores in paused(), since
it would hold the next clock otherwise. With --control it has no Optimizer.
"""

# Variants: --barrier
import contextlib
import sys
import threading

import torch

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude

ended = threading.Event()


def wrap(worker):
    model = torch.nn.Linear(1, 1)
    return pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker, run="day")


def edit(trainer):
    optimizer = wrap(trainer)
    for _ in optimizer.steps(paceline.Pass("day", 2, batch=1)):
        optimizer.skip()
    with optimizer.editing("decay"):
        pass
    ended.set()


def train(trainer):
    for number in 1, 2:
        trainer.begin().push().wait()
        if number == 1:
            trainer.barrier("epoch", number)
    ended.set()


def main():
    has_barrier = "--barrier" in sys.argv
    with paceline.local_cluster(1, replicas=1, mode="lockstep" if has_barrier else 3) as job:
        trainer, scorer = paceline.connect(job, "trainer"), paceline.connect(job, "scorer")
        thread = threading.Thread(
            target=train if has_barrier else edit, args=[trainer], daemon=True
        )
        with scorer.paused() if CONTROL or has_barrier else contextlib.nullcontext():
            for worker in trainer, scorer:
                worker.barrier("epoch", 0)
            _optimizer = None if CONTROL or has_barrier else wrap(scorer)
            thread.start()
            if has_barrier:
                scorer.barrier("epoch", 1)
            thread.join(60)
            print("the job waits for:", paceline.status(job)["waiting_for"])
            return not ended.is_set()


if __name__ == "__main__":
    conclude(main)
