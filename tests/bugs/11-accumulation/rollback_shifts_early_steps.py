"""A script steps before the backward() of every 4th batch of a pass, on the four before it. The job
is rolled back between two of those steps, and every later step has other batches than in PyTorch.
With --control there is no rollback.
"""

# Open: expected to fail.

import subprocess

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster

ITEMS, EVERY, FAULT_AT = 24, 4, 9


def script(wrap, steps, fault):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(ITEMS, 3), nn.Linear(3, 1))
    optimizer = wrap(model, lambda: torch.optim.SGD(model.parameters(), lr=0.3))
    for index, items in enumerate(steps(optimizer)):
        if index and index % EVERY == 0:
            optimizer.step()
            optimizer.zero_grad()
        ((model(torch.as_tensor(items)) - 1).square().mean() / EVERY).backward()
        if index == FAULT_AT and not CONTROL:
            fault()
    optimizer.step()
    return torch.cat([it.flatten() for it in model.state_dict().values()])


def main(job, folder, _):
    def wrap(model, make):
        pt.convert(model)
        optimizer = pt.Optimizer(make(), model, paceline.connect(job))
        paceline.checkpoint(folder / "start", job)
        return optimizer

    def roll_back():
        command = ["paceline", "restore", folder / "start", "--replace", "--job", job]
        subprocess.run(command, check=True)

    own = list(torch.arange(ITEMS)[:, None])
    batches = paceline.Pass("day", ITEMS, 1)
    expected = script(lambda _, make: make(), lambda _: own, lambda: None)
    seen = script(wrap, lambda it: it.steps(batches), roll_back)
    print(f"expected PyTorch's weights; they differ by {(seen - expected).abs().max():.6f}")
    return not torch.allclose(seen, expected, atol=1e-5)


if __name__ == "__main__":
    conclude(on_cluster, main)
