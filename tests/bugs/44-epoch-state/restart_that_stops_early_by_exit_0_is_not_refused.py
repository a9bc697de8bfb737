"""A restart sees no progress in the passes that it skips, and stops early. If it then calls
sys.exit(0) within `with paceline.connect()`, its refusal is dropped and it ends with status 0.

The loss falls in every epoch, and the script is killed in epoch 4 of 8. The control leaves the
block at its end, and is refused. With --in-handler it does so too, but the launch was called from
an `except` clause, as a retry is.
Kind: wrong answer (half of the epochs are untrained, and nothing says so)
Needs: ordinary fault
Promise: A1; docs/pytorch.md: "One that ends after such a pass is refused, if an unfinished run has
  trained on from it"
Cause: python/paceline/torch/state/skipped_passes.py:SkippedPasses.settle takes any sys.exc_info()
  for a crash. 890af7ba mended that only in Sequels.
"""
# Variants: --in-handler

import os
import signal
import sys

import torch

import paceline
import paceline.torch as pt

import forks
import verdict


def train(job, dies, exits):
    model, best, bad = torch.nn.ParameterList([torch.zeros(1)]), float("inf"), 0
    with paceline.connect(job, "trainer") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for epoch in range(8):
            for (item,) in optimizer.steps(paceline.Pass(f"epoch {epoch}", 5, 1, fingerprint="a")):
                if dies and (epoch, item) == (4, 2):
                    os.kill(os.getpid(), signal.SIGKILL)
                (-model[0]).backward()
                optimizer.step()
            loss = -model[0].item()
            best, bad = (loss, 0) if loss < best else (best, bad + 1)
            if bad == 2:
                print("stopped early after epoch", epoch)
                break
        if exits:
            sys.exit(0)


def restart(job, refused):
    try:
        if "--in-handler" in sys.argv and not verdict.CONTROL:
            try:
                raise FileNotFoundError
            except FileNotFoundError:
                train(job, dies=False, exits=False)
        else:
            train(job, dies=False, exits=not verdict.CONTROL)
    except paceline.InvalidArgument as error:
        print("refused:", error)
        refused.set()


def main(job, scratch, control):
    refused = forks.mp.Event()
    forks.start(train, job, True, False).join()
    forks.finish(forks.start(restart, job, refused))
    got = paceline.observe(job).read({"0": None})["0"].item()
    print("PyTorch: 40.0; the job:", got)
    return got != 40 and not refused.is_set()


verdict.conclude(verdict.on_patient_cluster, main)
