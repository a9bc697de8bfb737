"""Rank 0 alone loads through a helper, and later every rank does, behind a barrier.

By default rank 0 reloads its best weights, all ranks validate them, and all then load the final
ones. With --paused rank 0 only swaps in other weights inside paused(), which writes nothing, and
all ranks then score two checkpoints. Every load has its barriers, yet rank 1 is refused and told to
add one. The control gives rank 0's own loads another line.
"""

# Variants: --paused

import copy
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude

PAUSED = "--paused" in sys.argv


def load(model, weight):
    model.load_state_dict({"weight": torch.full((1, 1), float(weight))})


def load_elsewhere(model, weight):
    model.load_state_dict({"weight": torch.full((1, 1), float(weight))})


def script(job, rank, barrier):
    model, x, scores = nn.Linear(1, 1, bias=False), torch.ones(1, 1), []
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    optimizer = pt.Optimizer(optimizer, model, paceline.connect(job), rank=rank, workers=2)
    for _ in optimizer.steps(range(2)):
        optimizer.zero_grad()
        optimizer.backward(model(x), 1)
        optimizer.step()
    load_alone = load_elsewhere if CONTROL else load
    barrier.wait(30)
    if rank == 0 and PAUSED:
        with optimizer.paused():
            trained = copy.deepcopy(model.weight).item()
            load_alone(model, 5)
            load_alone(model, trained)
    elif rank == 0:
        load_alone(model, 5)
    barrier.wait(30)
    model(x)
    for weight in (7, 8):
        barrier.wait(30)
        for turn in range(2):  # Rank 0 is a little earlier. Nothing is used in between.
            if turn == rank:
                load(model, weight)
            barrier.wait(30)
        scores.append(model(x).item())
    return scores


def main():
    results, barrier = forks.mp.SimpleQueue(), forks.mp.Barrier(2)

    def run(job, rank):
        try:
            results.put(script(job, rank, barrier))
        except Exception as error:
            results.put(repr(error))
            barrier.abort()

    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2, **patient) as job:
        forks.finish(*[forks.start(run, job, rank) for rank in range(2)])
    seen = [results.get(), results.get()]
    print(f"DDP scores [7.0, 8.0] on each rank. Paceline: {seen}")
    return seen != [[7, 8]] * 2


if __name__ == "__main__":
    conclude(main)
