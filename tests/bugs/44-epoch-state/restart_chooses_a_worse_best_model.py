"""A restarted script that keeps its best model in a plain `for epoch in range()` sees only the
job's newest weights after the passes that it skips, and takes those for the best.

The best weight is that after epoch 0. With --control the script is not interrupted.
Kind: wrong answer
Needs: ordinary fault
Promise: docs/pytorch.md, first lines: one process's result through kills, or an error. Rule 6
  states the limit: "decide by validation only here".
Cause: python/paceline/torch/state/skipped_passes.py refuses only a script that ends too soon.
"""

# Open: wrong answer.
import contextlib

import torch

import paceline
import paceline.torch as pt

import verdict


def launch(job, fails_in):
    model, weights = torch.nn.Linear(1, 1, bias=False), []
    torch.nn.init.zeros_(model.weight)
    with paceline.connect(job, "trainer") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for epoch in range(4):
            if epoch == fails_in:
                raise InterruptedError
            for _ in optimizer.steps(paceline.Pass(f"epoch {epoch}", 2, 1, fingerprint="data")):
                (-model(torch.ones(1))).backward()
                optimizer.step()
            weights.append(model.weight.item())
    return min(weights)


def main(job, _, control):
    if not control:
        with contextlib.suppress(InterruptedError):
            launch(job, 3)
    try:
        best = launch(job, None)
    except paceline.InvalidArgument as error:
        print("refused:", error)
        return control
    print("PyTorch's best weight: 2.0; this script's:", best)
    return best != 2


verdict.conclude(verdict.on_patient_cluster, main)
