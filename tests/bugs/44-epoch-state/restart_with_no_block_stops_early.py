"""A script with early stopping, and no `with` for its worker, is killed between two passes. Its
restart sees no progress in the passes that it skips, and ends with no error.

In the control it is killed amid the next pass, and the restart is refused.
Kind: wrong answer
Needs: ordinary fault
Promise: docs/pytorch.md, first lines: one process's result through kills, or an error.
Cause: python/paceline/torch/state/skipped_passes.py took such a run for one that had ended.
"""

import os
import signal

import torch

import paceline
import paceline.torch as pt

import forks
import verdict


def launch(job, dies_at):
    model, best, bad = torch.nn.ParameterList([torch.zeros(1)]), 0, 0
    worker = paceline.connect(job, "trainer")
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
    for epoch in range(8):
        die_if(dies_at == (epoch, None))
        for (item,) in optimizer.steps(paceline.Pass(f"epoch {epoch}", 5, 1, fingerprint="data")):
            die_if(dies_at == (epoch, item))
            (-model[0]).backward()
            optimizer.step()
        best, bad = (model[0].item(), 0) if model[0].item() > best else (best, bad + 1)
        if bad == 2:
            break
    worker.close()


def die_if(is_due):
    if is_due:
        os.kill(os.getpid(), signal.SIGKILL)


def main(job, _, control):
    forks.start(launch, job, (4, 2 if control else None)).join()
    try:
        launch(job, None)
    except paceline.InvalidArgument as error:
        print("refused:", error)
        return False
    got = paceline.observe(job).read({"0": None})["0"].item()
    print("PyTorch: 40.0; the job:", got)
    return got != 40


verdict.conclude(verdict.on_patient_cluster, main)
