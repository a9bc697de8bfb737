"""A validation loop that calls skip() on every batch would move the training's scheduler once for
each batch that it scores. It must be refused. The control validates over the batches themselves.

Kind: wrong answer
Needs: plain use
Promise: one process's result, or an error that says what to write
"""

import torch

import paceline
import paceline.torch as pt

import verdict


def train(worker):
    model, batches, rates = torch.nn.Linear(1, 1), [torch.ones(1)] * 10, []
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    scheduler = torch.optim.lr_scheduler.LinearLR(optimizer, 1, 0, total_iters=40)
    if worker:
        optimizer = pt.Optimizer(optimizer, model, worker, scheduler=scheduler)
    skips = worker and not verdict.CONTROL
    for _ in range(4):
        rates.append(round(optimizer.param_groups[0]["lr"], 4))
        for x in optimizer.steps(batches) if worker else batches:
            model(x).sum().backward()
            optimizer.step()
            scheduler.step()
        for x in optimizer.steps(batches) if skips else batches:
            with torch.no_grad():
                model(x)
            if skips:
                optimizer.skip()
    return rates


def main(job, *_):
    try:
        with paceline.connect(job) as worker:
            rates = train(worker)
    except ValueError as error:
        print("refused:", error)
        return verdict.CONTROL or "scheduler=[]" not in str(error)
    print("each epoch's first rate: PyTorch", train(None), "the job", rates)
    return rates != train(None)


verdict.conclude(verdict.on_cluster, main)
