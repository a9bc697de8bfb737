"""torch.tensor(weight) and torch.as_tensor(weight, dtype=...) go round the adapter. After step()
they silently give a parameter's old values, for a table an empty tensor, and for the rows in a kept
state_dict() those from before the training.
"""

import warnings

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


def script(wrap):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(2, 1), nn.Linear(1, 1))
    optimizer, batches = wrap(model)
    copy_of, copies = torch.clone if CONTROL else torch.tensor, {}
    for step in batches:
        optimizer.zero_grad()
        model(torch.arange(2)).sum().backward()
        optimizer.step()
        if step == 0:
            copies["parameter"] = copy_of(model[1].weight)
            copies["table"] = copy_of(model[0].weight)
            kept = model.state_dict()
    copies["kept rows"] = copy_of(kept["0.weight"])
    return {name: [round(it, 3) for it in each.flatten().tolist()] for name, each in copies.items()}


def main(job, *_):
    def connected(model):
        sgd = torch.optim.SGD(pt.convert(model).parameters(), lr=0.5)
        optimizer = pt.Optimizer(sgd, model, paceline.connect(job))
        return optimizer, optimizer.steps(range(3))

    warnings.simplefilter("ignore")
    expected = script(lambda model: (torch.optim.SGD(model.parameters(), lr=0.5), range(3)))
    seen = script(connected)
    print(f"PyTorch:  {expected}\nPaceline: {seen}")
    return seen != expected


if __name__ == "__main__":
    conclude(on_cluster, main)
