"""After one Unavailable, the loop of optimizer.steps(timeout=) is dead. Asked again, it says that
it has ended, with batches untrained. (--for: looped over again, it trains the first ones twice.)
After Unavailable the call can be repeated, and a loop ends when all its batches are saved."""

# Variants: --for

import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude

COUNT = 10


def batches_of(loop):
    if "--for" in sys.argv:
        return loop
    return iter(lambda: next(loop, None), None)


def main(control):
    """The control is the same script with worker.steps in place of the adapter."""
    with paceline.local_cluster(shards=1, replicas=1, mode="lockstep") as job:
        slow, waits = None, 0
        with paceline.connect(job) as worker:
            model = pt.convert(nn.Embedding.from_pretrained(torch.zeros(COUNT, 1), freeze=False))
            optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
            loop = (worker if control else optimizer).steps(range(COUNT), timeout=2)
            while True:
                try:
                    for batch in batches_of(loop):
                        if control:
                            step, batch = batch
                            step.push({"weight": ([batch], [-1.0])})
                        else:
                            optimizer.zero_grad()
                            optimizer.backward(-model(torch.tensor([batch])).sum(), 1)
                            optimizer.step()
                        if batch == 3 and not slow:  # A worker joins, and is slow to start.
                            slow = paceline.connect(job)
                            held = slow.begin()
                    break
                except paceline.Unavailable:
                    waits += 1
                    if waits == 1:
                        held.push()
                        slow.close()
        counts = paceline.observe(job).read({"weight": range(COUNT)})["weight"].ravel().tolist()
    assert waits, "nothing timed out"
    print(f"expected each batch once after {waits} timeout; they were trained {counts} times")
    return int(counts != [1] * COUNT)


if __name__ == "__main__":
    conclude(main, CONTROL)
