"""A process that has an Optimizer and only scores holds another's named edit until it closes.

With --barrier it has no Optimizer, and passes a barrier in lockstep outside paused(). It then holds
the next clock while it scores. With --control it has no Optimizer, or is in paused().
Kind: hang
Needs: plain use
Cause: nothing tells it from a rank that is slow to begin, which the right result needs.
"""

# Open: the job would have to be told that the process only scores.
# Variants: --barrier
import contextlib
import sys
import threading

import torch

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude


def wrap(worker):
    model = torch.nn.Linear(1, 1)
    return pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)


def edit(trainer):
    optimizer = wrap(trainer)
    for _ in optimizer.steps(paceline.Pass("day", 2, batch=1)):
        optimizer.skip()
    with optimizer.editing("decay"):
        pass


def train(trainer):
    for number in 1, 2:
        trainer.begin().push().wait()
        if number == 1:
            trainer.barrier("epoch", number)


def main():
    has_barrier = "--barrier" in sys.argv
    with paceline.local_cluster(1, replicas=1, mode="lockstep" if has_barrier else 3) as job:
        trainer, scorer = paceline.connect(job, "trainer"), paceline.connect(job, "scorer")
        thread = threading.Thread(
            target=train if has_barrier else edit, args=[trainer], daemon=True
        )
        with scorer.paused() if CONTROL else contextlib.nullcontext():
            for worker in trainer, scorer:
                worker.barrier("epoch", 0)
            _optimizer = None if CONTROL or has_barrier else wrap(scorer)
            thread.start()
            if has_barrier:
                scorer.barrier("epoch", 1)
            thread.join(15)
            print("the job waits for:", paceline.status(job)["waiting_for"])
            return thread.is_alive()


if __name__ == "__main__":
    conclude(main)
