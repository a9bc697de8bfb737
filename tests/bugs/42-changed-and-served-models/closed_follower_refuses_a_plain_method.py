"""A served model's method that reads only a layer's width raises once the follower is closed.

The control leaves the follower open.
Promise: a program that follows 0.8.0's manual keeps working
Cause: a method that names a layer begins at the newest version, whatever it does with that layer.
Kind: needless error
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.top = nn.Linear(1, 1)

    def width(self):
        return self.top.in_features


def main(job, scratch, control):
    model, served = Model(), Model()
    with paceline.connect(job) as worker:
        pt.Optimizer(torch.optim.SGD(model.parameters(), 1), model, worker)
    with pt.follow(served, job) as follower:
        if not control:
            follower.close()
        try:
            return served.width() != 1
        except paceline.Error as error:
            print(repr(error))
            return True


verdict.conclude(verdict.on_patient_cluster, main)
