"""With accumulate=2 over a pass's DataLoader whose collate_fn refills one buffer, half of the
batches are never trained, and the rest twice.

The script asks for no prefetch, and the loader has no workers. With --control, accumulate is 1.

Kind: lost data
Needs: plain use
Promise: L43, and pytorch.md: a script that keeps the six rules "gets the result of one process"
Cause: python/paceline/torch/loop/source.py, _with_last loads a pass's next batch before it hands
  out the present one. Source._own avoids just that, "since an iterator may reuse its buffer".
"""

import torch
from torch.utils.data import DataLoader

import paceline
import paceline.torch as pt

from verdict import conclude, on_cluster

ITEMS, BATCH = 16, 2
buffer = torch.empty(BATCH, dtype=torch.long)


def collate(examples):
    return torch.stack(examples, out=buffer)


def main(job, _, control):
    model = torch.nn.ParameterList([torch.zeros(ITEMS)])
    loader = DataLoader(
        torch.arange(ITEMS), batch_sampler=paceline.Pass("p", ITEMS, BATCH), collate_fn=collate
    )
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(
            torch.optim.SGD(model.parameters(), lr=1), model, worker, reduction="sum"
        )
        for items in optimizer.steps(loader, accumulate=1 if control else 2):
            (-model[0][items].sum()).backward()
            optimizer.step()
        counts = model[0].tolist()
    print("times each item was trained:", counts)
    return counts != [1] * ITEMS


if __name__ == "__main__":
    conclude(on_cluster, main)
