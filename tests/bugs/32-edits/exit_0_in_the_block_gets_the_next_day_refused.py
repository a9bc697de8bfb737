"""A daily script with a clamp at its top finishes its pass, and calls sys.exit(0) within `with
paceline.connect()`. The next day's run is refused, and so is every second one after it.

The control leaves the block at its end. Older versions run every day. With --in-handler the
script ends normally, but was called from an `except` clause.
Kind: broken promise (an error where it should work)
Needs: plain use
Promise: A1 and A29 (docs/pytorch.md, Edits)
Cause: python/paceline/torch/state/sequels.py:Sequels.end leaves the note of a finished pass to
  close(). Worker.__exit__ takes SystemExit(0) for a crash, and Sequels.settle takes any
  sys.exc_info() for one.
"""
# Variants: --in-handler

import contextlib
import sys

import torch

import paceline
import paceline.torch as pt

import verdict


def launch(job, day, exits):
    with contextlib.suppress(SystemExit), paceline.connect(job, "trainer") as worker:
        model = torch.nn.ParameterList([torch.zeros(6)])
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        with optimizer.editing(repeatable=True):
            model[0].data.clamp_(max=1)
        for item in optimizer.steps(paceline.Pass(day, 6, 1, fingerprint=day)):
            (-model[0][item]).backward()
            optimizer.step()
        if exits:
            sys.exit(0)


def main(job, scratch, control):
    if "--in-handler" in sys.argv and not control:
        try:
            (scratch / "monday.pt").read_bytes()
        except FileNotFoundError:
            launch(job, "monday", exits=False)
    else:
        launch(job, "monday", exits=not control)
    try:
        launch(job, "tuesday", exits=False)
    except paceline.InvalidArgument as error:
        print("refused:", error)
        return True
    return False


verdict.conclude(verdict.on_patient_cluster, main)
