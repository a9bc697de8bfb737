"""A script makes its optimizer with `lr=0` and sets 0.1 by hand, as warm-ups do. After `paceline lr
0.05` it trains at 0.005, while the job and the worker's own log say 0.05.

In the control the optimizer is made with 0.1.
Kind: wrong answer
Needs: plain use
Promise: O37, L38; CHANGELOG (`paceline lr` replaces the script's rate)
Cause: python/paceline/torch/loop/groups.py:_Trained.rate_to_name takes a named rate of 0 for 1.
  Groups.tunings refuses that only for rows with their own optimizer.
"""

import torch

import paceline
import paceline.torch as pt

import verdict


def main(job, _, control):
    model = torch.nn.Linear(1, 1, bias=False)
    inner, seen = torch.optim.SGD(model.parameters(), lr=0.1 if control else 0), []
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(inner, model, worker)
        optimizer.param_groups[0]["lr"] = 0.1
        try:
            for item in optimizer.steps(range(30)):
                before = model.weight.item()
                model.weight.sum().backward()
                optimizer.step()
                seen.append(round(before - model.weight.item(), 4))
                if item == 2:
                    paceline.set_lr(0.05, job)
        except paceline.InvalidArgument as error:
            print("refused:", error)
            return False
    print(f"began at {seen[0]} and ended at {seen[-1]}")
    return seen[-1] != 0.05


verdict.conclude(verdict.on_cluster, main)
