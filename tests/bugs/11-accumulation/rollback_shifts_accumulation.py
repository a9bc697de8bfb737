"""A script steps on every 4th batch of a pass. The job is rolled back between two of those steps.
The batches begin again while the script counts on, so every later step has other batches than in
PyTorch. With --control the rollback comes just before a step. With --list the batches are the
script's own, and it comes in the rest that follows their last whole accumulation.
"""

# Variants: --first --list

import subprocess
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster

IS_LIST = "--list" in sys.argv
ITEMS, EVERY = 26, 4
STEPS_BEFORE = 6 if IS_LIST else 0 if "--first" in sys.argv else 2
FAULT_AT = EVERY if CONTROL else STEPS_BEFORE * EVERY + 2


def script(wrap, steps, fault):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(ITEMS, 3), nn.Linear(3, 1))
    optimizer = wrap(model, lambda: torch.optim.SGD(model.parameters(), lr=0.3))
    schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.8)
    for count, items in enumerate(steps(optimizer), 1):
        ((model(torch.as_tensor(items)) - 1).square().mean() / EVERY).backward()
        if count == FAULT_AT:
            fault()
        if count % EVERY == 0:
            nn.utils.clip_grad_norm_(model.parameters(), 0.5)
            optimizer.step()
            optimizer.zero_grad()
            schedule.step()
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
    batches = own if IS_LIST else paceline.Pass("day", ITEMS, 1)
    expected = script(lambda _, make: make(), lambda _: own, lambda: None)
    seen = script(wrap, lambda it: it.steps(batches), roll_back)
    print(f"expected PyTorch's weights; they differ by {(seen - expected).abs().max():.6f}")
    return not torch.allclose(seen, expected, atol=1e-5)


if __name__ == "__main__":
    conclude(on_cluster, main)
