"""TorchScript must take a fresh model that has loaded a trainer's checkpoint. It casts the numbers
in a module's attributes to int64, and the adapter notes each load there.

With --control it loads the checkpoint as a plain dict.
Kind: needless error
Promise: a script that worked on 0.8.0 goes on working.
"""

import torch

import paceline
import paceline.torch as pt

import verdict


def main(job, folder, control):
    model, fresh = torch.nn.Linear(1, 1), torch.nn.Linear(1, 1)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for _ in optimizer.steps(range(2)):
            model(torch.ones(1)).sum().backward()
            optimizer.step()
        torch.save(model.state_dict(), folder / "model.pt")
    state = torch.load(folder / "model.pt")
    fresh.load_state_dict(dict(state) if control else state)
    try:
        torch.jit._script.script(fresh)  # Newer releases have it under this name only.
    except RuntimeError as error:
        print(repr(error))
        return True
    return False


verdict.conclude(verdict.on_cluster, main)
