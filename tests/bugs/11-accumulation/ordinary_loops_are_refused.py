"""Three loops over a pass that 0.3.0 ran are refused: one that skips its first batch with a bare
`continue`, one that only scores, and a lone worker's that accumulates and clips. With --control
the first two call zero_grad(), and the third has no batch left over.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster

ITEMS = 6
INPUTS = torch.eye(ITEMS)


def skipping(model, optimizer, batches):
    for index, items in enumerate(batches):
        if CONTROL:
            optimizer.zero_grad()
        if index == 0:
            continue
        optimizer.zero_grad()
        model(INPUTS[items]).sum().backward()
        optimizer.step()


def scoring(model, optimizer, batches):
    scores = []
    for items in batches:
        if CONTROL:
            optimizer.zero_grad()
        with torch.no_grad():
            scores.append((items, model(INPUTS[items])))
    assert len(scores) == ITEMS


def clipping(model, optimizer, batches):
    optimizer.zero_grad()
    for index, items in enumerate(batches):
        model(INPUTS[items]).sum().backward()
        if (index + 1) % (3 if CONTROL else 4) == 0:
            nn.utils.clip_grad_norm_(model.parameters(), 0.1)
            optimizer.step()
            optimizer.zero_grad()


def made():
    model = nn.Linear(ITEMS, 1, bias=False)
    nn.init.zeros_(model.weight)
    return model, torch.optim.SGD(model.parameters(), lr=1)


def main(job, *_):
    (theirs, plain), (ours, sgd), is_broken = made(), made(), False
    with paceline.connect(job, "w") as worker:
        optimizer = pt.Optimizer(sgd, ours, worker)
        for script in (skipping, scoring, clipping):
            script(theirs, plain, torch.arange(ITEMS)[:, None])
            try:
                script(ours, optimizer, optimizer.steps(paceline.Pass(script.__name__, ITEMS, 1)))
            except paceline.InvalidArgument as error:
                print(f"{script.__name__} was refused: {error}")
                is_broken = True
    seen = torch.tensor(paceline.observe(job).read({"weight": None})["weight"]).ravel()
    print(f"expected {theirs.weight.data}, as in one process; seen {seen}")
    return is_broken or not torch.allclose(seen, theirs.weight)


if __name__ == "__main__":
    conclude(on_cluster, main)
