"""A served model's method that reads only a property with class names, and names no layer,
raises once the follower is closed.

The control leaves the follower open.
Promise: a program that follows 0.8.0's manual keeps working
Cause: _methods_with_weights() counts every property as a weight, whatever that property reads.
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
        self.top = nn.Linear(1, 2)

    @property
    def classes(self):
        return ["cat", "dog"]

    def decode(self, index):
        return self.classes[index]


def main(job, scratch, control):
    model, served = Model(), Model()
    with paceline.connect(job) as worker:
        pt.Optimizer(torch.optim.SGD(model.parameters(), 1), model, worker)
    with pt.follow(served, job) as follower:
        if not control:
            follower.close()
        try:
            return served.decode(1) != "dog"
        except paceline.Error as error:
            print(repr(error))
            return True


verdict.conclude(verdict.on_patient_cluster, main)
