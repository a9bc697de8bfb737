"""With own_gradients=True and accumulate=2, a script runs `p.grad = p.grad.clamp(-100, 100)` on
every batch. It must train as PyTorch does, and not be refused. The control clamps in place.
"""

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
            for x in optimizer.steps([8, 1], accumulate=2):
                (p * x).sum().backward()
                p.grad = p.grad.clamp_(-100, 100) if control else p.grad.clamp(-100, 100)
                optimizer.step()
        except paceline.InvalidArgument as error:
            print("refused:", error)
            return True
        return model.state_dict()["0"].tolist() != [-9, -9]


verdict.conclude(verdict.on_patient_cluster, main)
