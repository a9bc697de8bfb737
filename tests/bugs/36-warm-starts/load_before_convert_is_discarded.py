"""Weights that are loaded before convert(), with no start=, must not give way to a trial run's.
The load is refused.

With --control they are loaded after convert().
Kind: lost data
Needs: plain use
"""

import torch

import paceline
import paceline.torch as pt

import verdict


def launch(job, model):
    with paceline.connect(job) as worker:
        pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), pt.convert(model), worker)
        return model.weight.item()


def main(job, _, control):
    launch(job, torch.nn.Linear(1, 1, bias=False))
    model = torch.nn.Linear(1, 1, bias=False)
    (pt.convert(model) if control else model).load_state_dict({"weight": torch.full((1, 1), 7.0)})
    try:
        weight = launch(job, model)
    except paceline.InvalidArgument as error:
        print("refused:", error)
        verdict.need("start=NAME" in str(error), error)
        return False
    print("the script loaded 7, and the job has", weight)
    return weight != 7


verdict.conclude(verdict.on_cluster, main)
