"""After `model.zero_grad(set_to_none=False)`, PyTorch's momentum moves a layer that a batch leaves
out. The job's does not, and says nothing. The control sets the gradients to None.

Promise: docs/pytorch.md, first lines: one process's result, or an error
"""

import torch

import paceline
import paceline.torch as pt

import verdict


def train(worker, control):
    model = torch.nn.ParameterList([torch.zeros(1), torch.zeros(1)])
    optimizer = torch.optim.SGD(model.parameters(), lr=1, momentum=0.5)
    if worker:
        optimizer = pt.Optimizer(optimizer, model, worker)
    for batch in optimizer.steps(range(4)) if worker else range(4):
        model.zero_grad(set_to_none=control)
        (model[0] + (0 if batch else model[1])).sum().backward()
        optimizer.step()
    return model[1].item()


def main():
    cluster = paceline.local_cluster(1, replicas=1, mode="lockstep")
    with cluster as job, paceline.connect(job) as worker:
        try:
            ours = train(worker, verdict.CONTROL)
        except paceline.InvalidArgument as error:
            print("refused:", error)
            return verdict.CONTROL
    theirs = train(None, verdict.CONTROL)
    print(f"PyTorch: {theirs}; the job: {ours}")
    return abs(ours - theirs) > 1e-4


verdict.conclude(main)
