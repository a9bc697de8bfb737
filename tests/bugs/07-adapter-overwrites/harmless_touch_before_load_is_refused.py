"""Every rank loads the same checkpoint after a barrier, as the docs say, and one is a little later.

Its helper keeps the entries whose names and shapes are in `model.state_dict()`. No value of the
model is read, but the later rank is refused, and told to add a barrier. With --to it calls
`model.to(device)`, which changes nothing, before the load. The control only loads.
"""

# Variants: --to

import copy
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude


def load_checkpoint(model, saved):
    if "--to" in sys.argv and not CONTROL:
        model.to("cpu")
    elif not CONTROL:
        own = model.state_dict()
        saved = {key: it for key, it in saved.items() if key in own and own[key].shape == it.shape}
    model.load_state_dict(saved)


def script(job, rank, barrier, has_loaded):
    torch.manual_seed(0)
    model, ids = nn.Sequential(nn.Embedding(4, 2), nn.Linear(2, 1)), torch.arange(4)
    best, expected = copy.deepcopy(model.state_dict()), model(ids)
    optimizer = torch.optim.SGD(pt.convert(model).parameters(), lr=0.1)
    optimizer = pt.Optimizer(optimizer, model, paceline.connect(job), rank=rank, workers=2)
    for _ in optimizer.steps(range(2)):
        optimizer.zero_grad()
        optimizer.backward(model(ids).sum(), len(ids))
        optimizer.step()
    barrier.wait(30)
    if rank == 1:  # As when it reads the file more slowly.
        forks.wait(has_loaded)
    load_checkpoint(model, best)
    has_loaded.set()
    return torch.allclose(model(ids), expected)


def main():
    results, shared = forks.mp.SimpleQueue(), (forks.mp.Barrier(2), forks.mp.Event())

    def run(job, rank):
        try:
            results.put(script(job, rank, *shared))
        except paceline.Error as error:
            results.put(str(error))

    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2, **patient) as job:
        forks.finish(*[forks.start(run, job, rank) for rank in range(2)])
    seen = [results.get(), results.get()]
    print(f"Whether each rank has the checkpoint: {seen}")
    return seen != [True, True]


if __name__ == "__main__":
    conclude(main)
