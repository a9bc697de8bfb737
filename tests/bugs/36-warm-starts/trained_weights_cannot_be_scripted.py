"""torch.jit.script fails for a fresh model that has loaded a trainer's checkpoint. Not every
PyTorch has TorchScript, so any attribute that the load leaves counts too.

With --control it loads the checkpoint as a plain dict.
Kind: needless error
Promise: a script that worked on 0.8.0 goes on working.
Cause: early_loads leaves the start's session, which is 2**63 or more, in module attributes
  (_paceline_start, _paceline_early_loads), and TorchScript casts those to int64 (d09acfb5).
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
    if left := vars(fresh).keys() - vars(torch.nn.Linear(1, 1)).keys():
        print("the load has left", left)
        return True
    try:
        if hasattr(torch.jit, "script"):
            torch.jit.script(fresh)
    except RuntimeError as error:
        print(repr(error))
        return True
    return False


verdict.conclude(verdict.on_cluster, main)
