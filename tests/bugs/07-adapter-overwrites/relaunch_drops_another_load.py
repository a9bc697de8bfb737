"""A run is launched again for more epochs, and takes the job back to another file's weights in
editing(), as the adapter's own error message advises. The load is silently discarded, because the
first launch loaded other weights at that line. With --rows the block zeroes a list of banned rows,
which has grown. With --control the second launch gives its epochs another name.
"""

# Variants: --rows

import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude, on_cluster

ROWS = "--rows" in sys.argv


def launch(job, name, epochs, value, banned):
    model = pt.convert(nn.Embedding.from_pretrained(torch.ones(10, 1), freeze=False))
    with paceline.connect(job, "trainer") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        with optimizer.editing(), torch.no_grad():
            if ROWS:
                model.weight[banned] = 0
            else:
                model.load_state_dict({"weight": torch.full((10, 1), value)})
        for epoch in optimizer.epochs(name, epochs):
            for _ in optimizer.steps(paceline.Pass(f"{name} {epoch}", 2, 1)):
                optimizer.zero_grad()
                model(torch.tensor([0])).sum().backward()
                optimizer.step()


def main(job, *_):
    forks.finish(forks.start(launch, job, "run", 1, 100.0, [5]))
    second = ("other", 1) if CONTROL else ("run", 2)
    forks.finish(forks.start(launch, job, *second, 500.0, [5, 6, 7]))
    seen = paceline.observe(job).read({"weight": list(range(10))})["weight"].ravel().tolist()
    expected = [-3, 1, 1, 1, 1, 0, 0, 0, 1, 1] if ROWS else [498] + [500] * 9
    print(f"expected {expected}, seen {seen}")
    return seen != expected


if __name__ == "__main__":
    conclude(on_cluster, main)
