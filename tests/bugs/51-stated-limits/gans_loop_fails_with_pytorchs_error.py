"""A GAN's loop takes two steps for one batch. It fails with PyTorch's own error about an in-place
change, which does not say what to write. The control takes one step on both losses.

Promise: docs/pytorch.md, first lines: a script that breaks a rule gets an InvalidArgument
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict


def main(job, _, control):
    maker, judge = nn.Sequential(nn.Linear(2, 2), nn.Linear(2, 2)), nn.Linear(2, 1)
    model = nn.ModuleList([maker, judge])
    try:
        with paceline.connect(job) as worker:
            optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=0.1), model, worker)
            for noise in optimizer.steps([torch.ones(4, 2)] * 3):
                fake = maker(noise)
                judge(fake.detach()).mean().backward()
                if not control:
                    optimizer.step()
                (-judge(fake).mean()).backward()
                optimizer.step()
    except paceline.InvalidArgument as error:
        print("refused:", error)
        return control
    except RuntimeError as error:
        verdict.need("inplace operation" in str(error), error)
        print(error)
        return True
    return False


verdict.conclude(verdict.on_patient_cluster, main)
