"""A large table on the meta device starts from pretrained rows, by `convert(values=...)`. A job
trains it and is exported. The same script then builds its model, fills it with `pt.load` (or, with
--state-dict, `load_state_dict`), and starts a new job. The loaded model has the trained rows, but
the new job silently gets the pretrained ones in their place.
With --control the second model is built without `values=`.
"""
# Variants: --state-dict

import copy
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import conclude, need, on_cluster

IDS = torch.arange(10)


def build(pretrained):
    with torch.device("meta"):
        model = nn.Sequential(nn.Embedding(10**10, 1))
    values = {"0": [(IDS, torch.ones(10, 1))]} if pretrained else None
    return pt.convert(model, init=paceline.Constant(0), values=values).to_empty(device="cpu")


def wrap(model, worker):
    return pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)


def main(job, scratch, control):
    first, second = build(True), build(not control)
    with paceline.connect(job) as worker:
        optimizer = wrap(first, worker)
        for ids in optimizer.steps([IDS] * 5):
            optimizer.zero_grad()
            (-first(ids).sum()).backward()
            optimizer.step()
        saved = copy.deepcopy(first.state_dict())
    if "--state-dict" in sys.argv:
        second.load_state_dict(saved)
    else:
        paceline.export(scratch / "model.safetensors", job)
        pt.load(second, scratch / "model.safetensors")
    need((second(IDS) == 6).all(), "the loaded model has the trained rows")

    with paceline.local_cluster(1, replicas=1) as new, paceline.connect(new) as worker:
        wrap(second, worker)
        rows = paceline.observe(new).read({"0.weight": IDS.numpy()})["0.weight"].ravel()
    print(f"expected: the new job starts from the loaded rows, all 6. seen: {rows}")
    return bool((rows != 6).any())


if __name__ == "__main__":
    conclude(on_cluster, main)
