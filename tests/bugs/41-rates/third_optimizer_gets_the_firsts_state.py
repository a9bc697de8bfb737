"""Three phases, each with a new Adam: on the head, on the body, and on the head again. The third is
not refused, and trains on the first one's moments and count of steps.

A new Adam on the head right after the first is refused. The control has only the first two phases.
Kind: wrong answer
Needs: plain use
Promise: docs/pytorch-models.md#optimizers ("a new optimizer with state for the same parameters
  after a loop or `epochs()`" is refused)
Cause: torch/loop/remote_state.py:RemoteState.note_loop replaces the model's set of looped tables
  with the latest optimizer's, and does not add to it.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict


def script(worker):
    torch.manual_seed(0)
    model, data = nn.Sequential(nn.Linear(3, 3), nn.Linear(3, 1)), torch.randn(8, 3)
    for layer in [1, 0] if verdict.CONTROL else [1, 0, 1]:
        optimizer = torch.optim.Adam(model[layer].parameters(), lr=0.05)
        optimizer = pt.Optimizer(optimizer, model, worker) if worker else optimizer
        batches = data.split(2) * 2
        for batch in optimizer.steps(batches) if worker else batches:
            model.zero_grad()
            model(batch).square().mean().backward()
            optimizer.step()
    return torch.cat([it.flatten() for it in model.state_dict().values()])


def main(job, *_):
    try:
        with paceline.connect(job) as worker:
            off = (script(worker) - script(None)).abs().max().item()
    except paceline.InvalidArgument as error:
        print("refused:", error)
        return False
    print(f"the weights are {off:.4f} from PyTorch's")
    return off > 1e-4


verdict.conclude(verdict.on_cluster, main)
