"""A hook that clips .grad in place is refused if it is registered below pt.Optimizer, but passes if
above, and clips each worker alone.

The ranks' gradients are 5 and -1. One process clips their mean of 2 to 1, and moves. The job clips
each, gets 0, and stands still. With --tensor-hook the clip is `weight.register_hook(lambda g:
g.clamp(-1, 1))`. The control uses clip_value=1.
Kind: wrong answer
Needs: plain use
Promise: A16 and A2 (docs/pytorch.md, rule 2: a change to gradients is refused without
  own_gradients=True)
Cause: python/paceline/torch/loop/gradients.py:Gradients._watch adds its hooks last, so it takes
  what earlier hooks left as backward()'s work.
"""
# Variants: --tensor-hook

import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
import verdict


def clip(parameter):
    parameter.grad.clamp_(-1, 1)


def train(inputs, worker=None, rank=None):
    model = nn.Linear(1, 1, bias=False)
    nn.init.zeros_(model.weight)
    if "--tensor-hook" in sys.argv:
        model.weight.register_hook(lambda gradient: gradient.clamp(-1, 1))
    elif not (worker and verdict.CONTROL):
        model.weight.register_post_accumulate_grad_hook(clip)
    optimizer, batches = torch.optim.SGD(model.parameters(), lr=0.1), [torch.tensor(inputs)] * 10
    if worker:
        limit = 1 if verdict.CONTROL else None
        optimizer = pt.Optimizer(optimizer, model, worker, rank=rank, workers=2, clip_value=limit)
        batches = optimizer.steps(batches)
    for x in batches:
        optimizer.zero_grad()
        loss = model(x[:, None]).mean()
        optimizer.backward(loss, len(x)) if worker else loss.backward()
        optimizer.step()
    return model.weight.item()


def work(job, rank, results):
    try:
        with paceline.connect(job) as worker:
            results.put(train([(5.0, -1.0)[rank]], worker, rank))
    except ValueError as error:
        verdict.need("clip_value=X" in str(error), error)
        results.put(None)


def main():
    results = forks.mp.Queue()
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2) as job:
        forks.finish(*[forks.start(work, job, rank, results) for rank in (0, 1)])
    got, expected = results.get(), train([5.0, -1.0])
    print(f"one process: {expected:.4f}; the job: {got}")
    return got is not None and abs(got - expected) > 1e-3


verdict.conclude(main)
