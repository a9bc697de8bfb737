"""Only the head is in the optimizer, and a step's pre-hook logs every parameter's gradient. With
accumulate=2 the body's .grad is None there, so the hook raises AttributeError.

The control has accumulate=1. PyTorch, 0.8.0 and d573471f give the hook a gradient for each.
Kind: crash
Needs: plain use
Promise: A6 (step hooks work as in PyTorch)
"""

import torch

import paceline
import paceline.torch as pt

import verdict


def main(job, scratch, control):
    model = torch.nn.Sequential(torch.nn.Linear(1, 1), torch.nn.Linear(1, 1))
    sgd = torch.optim.SGD(model[1].parameters(), lr=1)
    sgd.register_step_pre_hook(lambda *_: print([it.grad.norm() for it in model.parameters()]))
    try:
        with paceline.connect(job) as worker:
            optimizer = pt.Optimizer(sgd, model, worker)
            for _ in optimizer.steps(range(2), accumulate=1 if control else 2):
                model(torch.ones(1)).backward()
                optimizer.step()
    except AttributeError as error:
        print("raised:", error)
        return True
    return False


verdict.conclude(verdict.on_patient_cluster, main)
