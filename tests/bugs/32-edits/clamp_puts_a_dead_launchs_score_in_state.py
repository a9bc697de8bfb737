"""An epoch trains own batches, validates into `state`, and clamps. The script dies after the clamp.
The restart trains the batches again and scores the new weights, but the clamp puts the dead
launch's score back. So `state` no longer fits the model that the script has scored and saved.

The control does not die.
Promise: docs/pytorch.md: "`epochs()` keeps what the script decides"
Cause: a repeatable edit saved `state`, and later steps did not drop that.
Kind: wrong answer
"""

import contextlib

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
    for dies in [False] if control else [True, False]:
        with contextlib.suppress(MemoryError), launch(job) as (weight, optimizer):
            state = {"best": 0.0}
            for _epoch in optimizer.epochs("run", 1, state):
                for _ in optimizer.steps([0, 1]):
                    (-weight.sum()).backward()
                    optimizer.step()
                state["best"] = score = weight.item()
                with optimizer.editing(repeatable=True):
                    weight.data.clamp_(max=1.5)
                if dies:
                    raise MemoryError
    print(state, score)
    return state["best"] != score


verdict.conclude(verdict.on_patient_cluster, main)
