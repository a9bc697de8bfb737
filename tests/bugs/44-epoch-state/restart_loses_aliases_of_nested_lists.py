"""A script appends to a list that lies within a dict in the state of epochs(). After a restart the
state has a copy in its place, so later epochs' losses are not saved and earlier ones are not seen.
A list that the script has replaced there must keep its values.

The control is not restarted.
Promise: docs/pytorch.md: "At each epoch's end and each edit, the job saves `state`"
Cause: ScriptState._set() fills only the outermost container in place.
Kind: wrong answer
"""

import torch

import paceline
import paceline.torch as pt

import verdict


def main(job, scratch, control):
    for count in [4] if control else [2, 4]:
        model, losses, first = torch.nn.Linear(1, 1), [], [-1]
        state = {"history": {"losses": losses, "latest": first}}
        with paceline.connect(job) as worker:
            optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 1), model, worker)
            for epoch in optimizer.epochs("run", count, state):
                losses.append(epoch)
                state["history"]["latest"] = [epoch]
    print(got := (losses, first, state["history"]))
    return got != ([0, 1, 2, 3], [-1], {"losses": [0, 1, 2, 3], "latest": [3]})


verdict.conclude(verdict.on_patient_cluster, main)
