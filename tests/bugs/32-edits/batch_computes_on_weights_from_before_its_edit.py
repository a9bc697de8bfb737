"""In lockstep, a worker that has just left editing(repeatable=True) can get the unclamped weights
back, and trains on them.

Four workers of one host group clamp a layer before each forward pass, as the manual advises, and
log its norm before that. One that finds the clamp just made by another writes nothing, and then
reads the group's copy from before the edit: about 1 batch in 60. With --defaults no host_group= is
given, and the layer has 8.8 MB, which loopback needs for sharing. The control has host_group="off".
Kind: wrong answer
Needs: plain use
Promise: A1 and A29 (docs/pytorch.md, Edits), and docs/host-groups.md ("It changes nothing but the
  order of a float sum")
Cause: python/paceline/torch/state/edits.py:write_repeatable assigns nothing if another worker was
  first. Only the observer has then seen the edit's version, and the step's read in
  python/paceline/torch/model/mirror.py:Mirror._resume accepts an older one (from reading).
"""
# Variants: --defaults

import random
import sys
import time

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
import verdict

NAMED = "--defaults" not in sys.argv
GROUP = "off" if verdict.CONTROL else "numa0" if NAMED else ""


def work(job, rank, wrong):
    model = nn.Linear(20_000 if NAMED else 2_200_000, 1, bias=False)
    nn.init.zeros_(model.weight)
    with paceline.connect(job, host_group=GROUP) as worker:
        optimizer = pt.Optimizer(
            torch.optim.SGD(model.parameters(), lr=1), model, worker, rank=rank
        )
        for at in optimizer.steps(range(300 if NAMED else 100)):
            model.weight.norm().item()
            with optimizer.editing(repeatable=True):
                model.weight.data.clamp_(max=0.5)
                time.sleep(
                    random.uniform(0, 0.015 if NAMED else 0.08) if rank else 0
                )  # A slower rank.
            if (largest := model.weight.max().item()) > 0.5:
                print(f"rank {rank}, step {at}: a weight is {largest} right after the clamp to 0.5")
                wrong.value += 1
            (model.weight - 1).square().sum().backward()
            optimizer.step()


def main():
    wrong = forks.mp.Value("i", 0)
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=4) as job:
        forks.finish(*[forks.start(work, job, rank, wrong) for rank in range(4)])
    print(wrong.value, "batches were computed on weights from before the edit")
    return wrong.value > 0


verdict.conclude(main)
