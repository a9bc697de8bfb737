"""With own_gradients=True, a script runs `p.grad = Variable(p.grad.data)` after each batch, and
`p.grad.mul_(0.5)` before step(). If the last batch has not used p, the scaling is ignored.

With --control it does not wrap the gradient anew, and is refused.
Promise: what a script does to .grad has PyTorch's effect or is refused.
"""

import torch

import paceline
import paceline.torch as pt

import verdict


def train(worker, control):
    model = torch.nn.ParameterList([torch.zeros(2), torch.zeros(2)])
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    batches = [8, 1, None]
    if worker:
        optimizer = pt.Optimizer(optimizer, model, worker, own_gradients=True)
        batches = optimizer.steps(batches, accumulate=3)
    p, q = model
    for at, used in enumerate(batches):
        (q if used is None else p * used + q).sum().backward()
        if not control:
            p.grad = torch.autograd.Variable(p.grad.data)
        if at == 2:
            p.grad.mul_(0.5)
            optimizer.step()
    return model.state_dict()["0"].tolist()


def main(job, _, control):
    with paceline.connect(job) as worker:
        try:
            seen = train(worker, control)
        except paceline.InvalidArgument as error:
            print("refused:", error)
            return False
    print("PyTorch:", expected := train(None, control), "the job:", seen)
    return seen != expected


verdict.conclude(verdict.on_patient_cluster, main)
