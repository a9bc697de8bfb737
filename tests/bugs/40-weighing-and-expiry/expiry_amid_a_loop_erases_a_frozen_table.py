"""An operator gives a frozen table an expiry while a loop runs. Nothing refused that, and its
pretrained rows became zeros.

The control's expiry comes before the loop.
Promise: docs/pytorch-models.md: a frozen table with an `expire_after` is refused
"""

import torch

import paceline
import paceline.torch as pt

from verdict import conclude, on_cluster


def main(job, folder, control):
    words = torch.nn.Embedding.from_pretrained(torch.ones(20, 2))
    model = pt.convert(torch.nn.Sequential(words, torch.nn.Linear(2, 1)))
    worker = paceline.connect(job)
    optimizer = pt.Optimizer(torch.optim.SGD(model[1].parameters(), lr=0.1), model, worker)
    try:
        if control:
            paceline.set_table("0.weight", job, expire_after=10)
        for at, _ in enumerate(optimizer.steps(paceline.Pass("day", 30, 1))):
            if at == 2:
                paceline.set_table("0.weight", job, expire_after=10)
            model(torch.arange(20)).sum().backward()
            optimizer.step()
    except paceline.InvalidArgument as refusal:
        print("refused:", refusal)
    least = paceline.observe(job).read({"0.weight": list(range(20))})["0.weight"].min()
    print("the frozen rows were 1, and are", least)
    return least != 1


if __name__ == "__main__":
    conclude(on_cluster, main)
