"""The starting rows that `convert(values=...)` gives a table on the meta device never reach the
job, with no error or warning, if before the optimizer is made:

    (default)   a part was converted with its own options, and then the whole model for the rest
    --copy      the model is copied with deepcopy, or pickled as for torch.multiprocessing.spawn
    --load      the other layers are warm-started from an export by load(strict=False)
    --shared    the module has a second name in the model, as when two features share a table

An error would be fine. With --control that step is left out.
"""
# Variants: --copy --load --shared

import copy
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import conclude, on_cluster

IDS = torch.arange(10)


def wrap(model, worker):
    return pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)


def main(job, scratch, control):
    model = nn.ModuleDict(
        {"ads": nn.Embedding(20, 2), "words": nn.Embedding(1000, 1, device="meta")}
    )
    pt.convert(model["words"], init=paceline.Constant(0), values={"": [(IDS, torch.ones(10, 1))]})
    try:
        if control:
            pt.convert(model["ads"])
        elif "--copy" in sys.argv:
            model = copy.deepcopy(model)
        elif "--load" in sys.argv:
            with paceline.local_cluster(1, replicas=1) as old, paceline.connect(old) as worker:
                wrap(nn.ModuleDict({"ads": nn.Embedding(20, 2)}), worker)
                paceline.export(scratch / "old.safetensors", old)
            pt.load(model, scratch / "old.safetensors", strict=False)
        elif "--shared" in sys.argv:
            shared = nn.Embedding(1000, 1, device="meta")
            model = nn.ModuleDict({"words": shared, "titles": shared})
            values = {"words": [(IDS, torch.ones(10, 1))]}
            pt.convert(model, init=paceline.Constant(0), values=values)
        else:
            pt.convert(model)
        with paceline.connect(job) as worker:
            wrap(model, worker)
    except paceline.InvalidArgument as error:
        print(f"refused: {error}")
        return control

    rows = paceline.observe(job).read({"words.weight": IDS.numpy()})["words.weight"].ravel()
    print(f"expected: the job starts from the given rows, all 1. seen: {rows}")
    return bool((rows != 1).any())


if __name__ == "__main__":
    conclude(on_cluster, main)
