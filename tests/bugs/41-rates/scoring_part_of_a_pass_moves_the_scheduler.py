"""A loop that scores 16 batches of a pass and leaves by `break` would move the optimizer's
scheduler 16 steps. The next loop must be refused. In the control the first has `scheduler=[]`.

Kind: wrong answer
Needs: plain use
Promise: one process's result, or an error that says what to write
"""

import torch

import paceline
import paceline.torch as pt

import verdict


def main(job, _, control):
    model = torch.nn.Linear(1, 1, bias=False)
    with paceline.connect(job) as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=1)
        decay = torch.optim.lr_scheduler.ExponentialLR(sgd, 0.9)
        optimizer = pt.Optimizer(sgd, model, worker, scheduler=decay, resume=False)
        held_out = paceline.Pass("held out", 20, batch=1)
        try:
            for at, _ in enumerate(optimizer.steps(held_out, scheduler=[] if control else None)):
                optimizer.skip()
                if at == 15:
                    break
            for _ in optimizer.steps(range(1)):
                before = model.weight.item()
                model.weight.sum().backward()
                optimizer.step()
                decay.step()
        except paceline.InvalidArgument as error:
            print("refused:", error)
            return control or "scheduler=[]" not in str(error)
        rate = round(before - model.weight.item(), 4)
    print("the first step was trained at", rate)
    return rate != 1


verdict.conclude(verdict.on_cluster, main)
