"""A daily script with its own batches makes an edit under yesterday's name. Yesterday's launch did
not close its worker, so today's edit is discarded with no error.

With --break, yesterday's closes, but has left its loop early. In the control it ends its loop and
closes, and today's is refused.
Kind: wrong answer
Needs: plain use
Promise: docs/pytorch.md, first lines: one process's result, or an error
Cause: python/paceline/torch/state/reruns.py takes today's launch for a restart.
"""
# Open: a launch that is killed or preempted there, and its restart, make the same calls.
# Variants: --break

import sys

import torch

import paceline
import paceline.torch as pt

import verdict


def launch(job, end):
    model, worker = torch.nn.ParameterList([torch.zeros(1)]), paceline.connect(job, "trainer")
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
    with optimizer.editing("decay"):
        model[0].data.mul_(0.5)
    for item in optimizer.steps(range(8 if end == "break" else 4)):
        (-model[0]).backward()
        optimizer.step()
        if (end, item) == ("break", 3):
            break
    if end != "no close":
        worker.close()


def main(job, _, control):
    launch(job, "close" if control else "break" if "--break" in sys.argv else "no close")
    try:
        launch(job, "close")
    except paceline.InvalidArgument as error:
        print("refused:", error)
        return False
    got = paceline.observe(job).read({"0": None})["0"].item()
    print("PyTorch: 6.0; the job:", got)
    return got != 6


verdict.conclude(verdict.on_patient_cluster, main)
