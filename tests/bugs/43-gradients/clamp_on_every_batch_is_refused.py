"""With own_gradients=True and accumulate=2, a script runs `p.grad = p.grad.clamp(-100, 100)` on
every batch, and step() on the group's last. It is refused, and told to make the change on every
batch. The control clamps in place. 0.8.0 trains as PyTorch does.

Promise: a program that follows 0.8.0's manual keeps working; copies of a gradient are accepted
Cause: the first batch's new tensor has the values and version (0) of the gradient, so it counts as
unchanged. A later batch's gradient was added to a mark and has version 1, so its copy is "changed".
Kind: needless error
"""
# Open: needless error.

import torch

import paceline
import paceline.torch as pt

import verdict


def main(job, _, control):
    model = torch.nn.ParameterList([torch.zeros(2)])
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model, 1), model, worker, own_gradients=True)
        (p,) = model
        try:
            for at, x in enumerate(optimizer.steps([8, 1], accumulate=2)):
                (p * x).sum().backward()
                p.grad = p.grad.clamp_(-100, 100) if control else p.grad.clamp(-100, 100)
                if at == 1:
                    optimizer.step()
        except paceline.InvalidArgument as error:
            print("refused:", error)
            return True
        return model.state_dict()["0"].tolist() != [-9, -9]


verdict.conclude(verdict.on_patient_cluster, main)
