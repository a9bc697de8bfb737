"""With two workers, clipping a gradient through .numpy() goes unnoticed, so each clips its own and
the model is not DDP's.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, mp, start
from verdict import CONTROL, conclude, in_folder


def trainer(job, rank, refused):
    model, worker = nn.Linear(1, 1, bias=False), paceline.connect(job)
    nn.init.zeros_(model.weight)
    sgd = torch.optim.SGD(model.parameters(), lr=1.0)
    optimizer = pt.Optimizer(sgd, model, worker, rank=rank, clip_value=1 if CONTROL else None)
    try:
        for batch in optimizer.steps([torch.tensor([(5.0, -1.0)[rank]])] * 4):
            optimizer.zero_grad()
            model(batch).sum().backward()
            if not CONTROL:
                values = model.weight.grad.numpy()
                values.clip(-1, 1, out=values)
            optimizer.step()
    except paceline.InvalidArgument as error:
        print("refused:", error)
        refused.set()
    worker.close()


def main(home):
    refused = mp.Event()
    with paceline.local_cluster(1, mode="lockstep", min_workers=2) as job:
        finish(*[start(trainer, job, rank, refused) for rank in range(2)])
        weight = paceline.observe(job).read({"weight": None})["weight"].item()
    print(f"expected: DDP's weight, -4, or an error\nseen: {weight}")
    return abs(weight + 4) > 1e-5 and not refused.is_set()


if __name__ == "__main__":
    conclude(in_folder, main)
