"""A script stops early by stop_job(), clamps in editing(repeatable=True), and is then restarted.
The restart judges the last epoch again, on the clamped weights, and trains further epochs.

With --left it calls no stop_job(), but leaves each epoch's loop by `break` after its last step.
With --control it does neither.
Kind: wrong answer
Needs: an ordinary fault
Promise: docs/pytorch.md: "Once the script has gone on to an edit or a step, those epochs are over
  for good"
Cause: a preempted script comes to the same clamp in the same way, and its epochs must go on.
"""

# Open: wrong answer.
# Variants: --left
import contextlib
import sys

import torch

import paceline
import paceline.torch as pt

import verdict

LEAVES = "--left" in sys.argv and not verdict.CONTROL
STOPS = "--left" not in sys.argv and not verdict.CONTROL


def launch(job, crashes):
    model, state = torch.nn.ParameterList([torch.zeros(1)]), {"scores": []}
    with contextlib.suppress(KeyboardInterrupt), paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model, lr=1), model, worker)
        for epoch in optimizer.epochs("run", 4, state):
            for _ in optimizer.steps(paceline.Pass(f"run {epoch}", 1, 1, fingerprint="x")):
                (-model[0].sum()).backward()
                optimizer.step()
                if LEAVES:
                    break
            state["scores"].append(model.state_dict()["0"].item())
            if state["scores"][-1] >= 2:
                if STOPS:
                    optimizer.stop_job()
                break
        with optimizer.editing(repeatable=True):
            model[0].data.clamp_(max=0.5)
        if crashes:
            raise KeyboardInterrupt
    return state["scores"]


def main(job, scratch, control):
    first, second = launch(job, crashes=True), launch(job, crashes=False)
    print(f"the scores of the first launch: {first}; of the restart: {second}")
    verdict.need(first == [1, 2], "the first launch stops after two epochs")
    return second != first


verdict.conclude(verdict.on_patient_cluster, main)
