"""In PyTorch weight[i] is a view if i is a tensor with no dimensions, as from `for i in ids`. Here
it is a copy, so an edit of that row in editing() is silently lost.
"""

import contextlib

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


def script(wrap):
    torch.manual_seed(0)
    model = nn.Embedding(4, 1)
    optimizer, steps, editing = wrap(model, lambda it: torch.optim.SGD(it.parameters(), lr=0.2))
    for _ in steps(range(2)):
        optimizer.zero_grad()
        model(torch.arange(4)).sum().backward()
        optimizer.step()
    deleted_users = torch.tensor([1, 2])
    with editing(), torch.no_grad():
        for user in deleted_users.tolist() if CONTROL else deleted_users:
            model.weight[user].zero_()
    return model.state_dict()["weight"].flatten()


def main(job, *_):
    def connected(model, make):
        optimizer = pt.Optimizer(make(pt.convert(model)), model, paceline.connect(job))
        return optimizer, optimizer.steps, optimizer.editing

    expected = script(lambda model, make: (make(model), iter, contextlib.nullcontext))
    try:
        seen = script(connected)
    except paceline.InvalidArgument as error:
        print(f"refused: {error}")
        return False
    except RuntimeError as error:
        print(f"Paceline: {error}")
        return True
    print(f"PyTorch:  {expected}\nPaceline: {seen}")
    return seen.shape != expected.shape or not torch.allclose(seen, expected, atol=1e-4)


if __name__ == "__main__":
    conclude(on_cluster, main)
