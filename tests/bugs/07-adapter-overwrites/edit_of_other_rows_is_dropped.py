"""In their loops, two ranks each give a new id of their own its first row in editing(), and mark it
in a buffer. The rows differ, but any change to such a buffer counts as the same, so the later edit
is silently dropped, with its row. The control has no mark.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, mp, start, wait
from verdict import CONTROL, conclude, in_folder


def trainer(job, rank, together, edited):
    model = nn.Sequential(nn.Embedding(50, 4), nn.Linear(4, 1))
    model.register_buffer("is_known", torch.zeros(50, dtype=torch.bool))
    model, worker = pt.convert(model), paceline.connect(job)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 0.01), model, worker, rank=rank)
    for index in optimizer.steps(range(6)):
        if index == 3:
            together.wait(90)
            if rank == 1:
                wait(edited)
            with optimizer.editing(), torch.no_grad():
                model[0].weight[40 + rank] = 5.0
                if not CONTROL:
                    model.is_known[40 + rank] = True
            edited.set()
        optimizer.zero_grad()
        model(torch.arange(8)).mean().backward()
        optimizer.step()
    worker.close()


def main(home):
    together, edited = mp.Barrier(2), mp.Event()
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2) as job:
        finish(*[start(trainer, job, rank, together, edited) for rank in range(2)])
        rows = paceline.observe(job).read({"0.weight": [40, 41]})["0.weight"][:, 0].tolist()
    print(f"expected: rows 40 and 41 begin with [5.0, 5.0]\nseen: {rows}")
    return rows != [5.0, 5.0]


if __name__ == "__main__":
    conclude(in_folder, main)
