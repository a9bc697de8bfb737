"""A script decays a weight in editing() before each batch, and steps on every second batch.

With two ranks in lockstep, one that is two batches behind writes its second decay again. With
--rest a lone worker is declared dead in its last, odd batch, whose decay is then made twice.
"""

# Variants: --rest

import subprocess
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude

HAS_REST = "--rest" in sys.argv
RANKS, BATCHES = (1, 3) if HAS_REST else (2, 2)


def script(job, rank, barrier, is_ahead):
    nn.init.constant_((model := nn.Linear(1, 1)).weight, 64)
    optimizer, has_fault = torch.optim.SGD(model.parameters(), lr=1), HAS_REST and not CONTROL
    with paceline.connect(job, name=f"w{rank}") as worker:
        optimizer = pt.Optimizer(optimizer, model, worker, rank=rank)
        for index in optimizer.steps(range(BATCHES)):
            if CONTROL:
                barrier.wait(30)
            elif rank == 1:
                forks.wait(is_ahead)
            with optimizer.editing(), torch.no_grad():
                model.weight.mul_(0.5)
            model(torch.zeros(1)).backward()
            if has_fault and index == 2:
                has_fault = False
                subprocess.run(["paceline", "evict", "w0", "--job", job], check=True)
            if index % 2:
                is_ahead.set()
                optimizer.step()
                optimizer.zero_grad()
        optimizer.step()


def main():
    shared = forks.mp.Barrier(RANKS), forks.mp.Event()
    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(
        1, replicas=1, mode="lockstep", min_workers=RANKS, **patient
    ) as job:
        forks.finish(*[forks.start(script, job, rank, *shared) for rank in range(RANKS)])
        (weight,) = paceline.observe(job).read({"weight": None})["weight"].ravel()
    print(f"PyTorch: {64 / 2**BATCHES}, Paceline: {weight}")
    return weight != 64 / 2**BATCHES


if __name__ == "__main__":
    conclude(main)
