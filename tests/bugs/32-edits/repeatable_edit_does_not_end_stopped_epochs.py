"""A script stops early by `break`, clamps in editing(repeatable=True), and is then restarted. The
restart judges the last epoch again, on the clamped weights, does not stop, and trains further
epochs.
With --state, the clamp ends each epoch, after its validation: the restart saves the clamped
weights' score in `state`.

The control names the edit.
Promise: docs/pytorch.md: "Once the script has gone on to an edit or a step, those epochs are over
for good", and "At each epoch's end and each edit, the job saves `state`"
Cause: Course.editing() gives neither before_change nor the epochs to Editor.repeatable().
Kind: wrong answer
"""
# Open: a fix lost other ranks' state, and the rest of a run that an error had left.
# Variants: --state

import contextlib
import sys

import torch

import paceline
import paceline.torch as pt

import verdict


@contextlib.contextmanager
def launch(job, lr=1.0, **options):
    model = torch.nn.ParameterList([torch.zeros(1)])
    with paceline.connect(job) as worker:
        yield model[0], pt.Optimizer(torch.optim.SGD(model, lr), model, worker, **options)


def train(weight, optimizer, name):
    """One step, which adds the rate to the weight."""
    for _ in optimizer.steps(paceline.Pass(name, 1, 1, fingerprint=name)):
        (-weight.sum()).backward()
        optimizer.step()


def main(job, scratch, control):
    def clamp(name):
        with optimizer.editing(name) if control else optimizer.editing(repeatable=True):
            weight.data.clamp_(max=0.5)
        if is_first:
            raise KeyboardInterrupt

    in_epoch = "--state" in sys.argv
    for is_first in True, False:  # noqa: B007
        state = {"scores": []}
        with contextlib.suppress(KeyboardInterrupt), launch(job) as (weight, optimizer):
            for epoch in optimizer.epochs("run", 4, state):
                train(weight, optimizer, f"run {epoch}")
                state["scores"].append(weight.item())
                if state["scores"][-1] >= 2:
                    break
                if in_epoch:
                    clamp(f"clamp {epoch}")
            clamp("last clamp")
    expected = [1, 1.5, 1.5, 1.5] if in_epoch else [1, 2]
    print(f"one process: {expected}; restarted: {state['scores']}")
    return state["scores"] != expected


verdict.conclude(verdict.on_patient_cluster, main)
