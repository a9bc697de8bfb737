"""A script validates at the top of every fourth training batch, and takes its validation batches
from `optimizer.steps` too. The training batch in hand is then trained twice, with no error: once
by the script's step(), and once more when the pass hands it out again. An error would be fine.
With --control the validation batches come from a plain list.
"""
# Variants: --own-batches

import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import conclude, on_cluster

ITEMS = 100


def main(job, scratch, control):
    model = pt.convert(nn.Sequential(nn.Embedding.from_pretrained(torch.zeros(ITEMS, 1), False)))
    validation = list(torch.arange(20).split(10))
    data = paceline.Pass("train", ITEMS, 10)
    data = list(torch.arange(ITEMS).split(10)) if "--own-batches" in sys.argv else data
    with paceline.connect(job) as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=1)
        optimizer = pt.Optimizer(sgd, model, worker, reduction="sum")
        try:
            for index, batch in enumerate(optimizer.steps(data)):
                if index % 4 == 3:
                    for held_out in validation if control else optimizer.steps(validation):
                        with torch.no_grad():
                            model(held_out)
                optimizer.zero_grad()
                model(torch.as_tensor(batch)).sum().backward()
                optimizer.step()
        except paceline.InvalidArgument as error:
            print(f"refused: {error}")
            return control

    counts = -paceline.observe(job).read({"0.weight": range(ITEMS)})["0.weight"].ravel()
    print(f"expected: each of the {ITEMS} items is trained once")
    print(f"seen: {(counts == 0).sum()} never trained, {(counts > 1).sum()} more than once")
    return bool((counts != 1).any())


if __name__ == "__main__":
    conclude(on_cluster, main)
