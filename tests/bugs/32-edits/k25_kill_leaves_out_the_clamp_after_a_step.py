"""A kill between `step()` and the repeatable clamp after it, as in a WGAN, makes the restart
compute its next batch on unclamped weights.

The script keeps all six rules, in lockstep. With --control the kill comes just after the clamp.
Kind: wrong answer
Needs: ordinary fault
Promise: A1 (docs/pytorch.md, first lines): one process's result "through kills". "Edits" advises
  another order, but nothing refuses this one.
Cause: python/paceline/torch/state/editor.py:Editor.repeatable is a write of its own, after the
  batch has been saved.
"""

import os
import signal

import torch

import paceline
import paceline.torch as pt

import forks
import verdict


def launch(job, dies, refused):
    def place(name, item):
        if (name, item) == (dies, 2):
            os.kill(os.getpid(), signal.SIGKILL)

    model = torch.nn.Linear(2, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    try:
        with paceline.connect(job, "trainer") as worker:
            optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
            for (item,) in optimizer.steps(paceline.Pass("day", 6, batch=1, fingerprint="day")):
                clamped, other = model.weight[0]
                (-5 * clamped - clamped.detach() * other).backward()
                optimizer.step()
                with optimizer.editing(repeatable=True):
                    place("in the edit", item)
                    model.weight.data[:, 0].clamp_(max=1)
                place("after it", item)
    except paceline.InvalidArgument as error:
        print("refused:", error)
        refused.set()


def main():
    refused = forks.mp.Event()
    with paceline.local_cluster(1, replicas=1, mode="lockstep") as job:
        forks.start(launch, job, "after it" if verdict.CONTROL else "in the edit", refused).join()
        forks.finish(forks.start(launch, job, None, refused))
        got = paceline.observe(job).read({"weight": None})["weight"].tolist()
    print("PyTorch: [1.0, 5.0]; the job:", got)
    return got != [1, 5] and not refused.is_set()


verdict.conclude(main)
