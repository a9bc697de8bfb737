"""A table began from its module's own weights. A later script gives other values=, which are
neither used nor refused. In the control the table began from values= too.

Promise: docs/pytorch-models.md (Converting): other values would be lost, so they are refused
"""

import torch

import paceline
import paceline.torch as pt

import verdict

IDS = torch.arange(10)


def script(job, value):
    model = torch.nn.Sequential(torch.nn.Embedding(10, 4, device="meta" if value else "cpu"))
    values = {"0": [(IDS, torch.full((10, 4), value))]}
    pt.convert(model, **({"init": paceline.Normal(1), "values": values} if value else {}))
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1e-6), model, worker)
        for batch in optimizer.steps([IDS]):
            model(batch).mean().backward()
            optimizer.step()
        return model(IDS).mean().item()


def main(job, _, control):
    script(job, float(control))
    try:
        mean = script(job, 7.0)
    except paceline.InvalidArgument as error:
        print("refused:", error)
        return False
    print(f"the script gave values of 7, and the rows' mean is {mean:.2f}")
    return abs(mean - 7) > 0.1


verdict.conclude(verdict.on_patient_cluster, main)
