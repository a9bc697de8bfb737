"""A batch is an object of the script's own class, which also refers to the list of all examples.
Every step copies that list with all its tensors, so the loop is dozens of times slower.
With --computed the batch has pin_memory() and a tensor that autograd has computed, and the loop
raises. With --control the batches have neither.
"""

# Variants: --computed

import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster

COMPUTED = "--computed" in sys.argv


class Batch:
    def __init__(self, inputs, examples):
        self.inputs, self.examples = inputs, examples


class Pinnable(Batch):
    def pin_memory(self):
        return self


class Example(dict):
    copies = 0

    def __copy__(self):
        Example.copies += 1
        return Example(self)


def main(job, *_):
    model, encoder = nn.Linear(4, 1), nn.Linear(4, 4).requires_grad_(not CONTROL)
    examples = [] if CONTROL else [Example(inputs=torch.ones(4)) for _ in range(20_000)]
    if COMPUTED:
        batches = (Pinnable(encoder(torch.ones(4)), None) for _ in range(10))
    else:
        batches = [Batch(torch.ones(4), examples) for _ in range(10)]
    with paceline.connect(job, "w") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        try:
            for batch in optimizer.steps(batches):
                optimizer.zero_grad()
                model(batch.inputs).sum().backward()
                optimizer.step()
        except RuntimeError as error:
            print(f"the loop raised: {error}")
            return True
    print(f"expected no copy of an example, seen {Example.copies}")
    return Example.copies > 0


if __name__ == "__main__":
    conclude(on_cluster, main)
