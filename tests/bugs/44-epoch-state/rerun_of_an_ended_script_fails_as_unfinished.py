"""A script with early stopping trains all of its epochs and ends with status 0, without close().
When it is run again, as a late worker or a repeated task is, it exits with 1: the job "has not
ended". So does every later run, though nothing is left to train. efb7aa86 and 0.8.0 exit with 0.

In the control the script calls close(). With --exit-0 the first run ends by sys.exit(0) within
`with paceline.connect()`.
Kind: broken promise (an error where it should work)
Needs: plain use
Promise: A1; docs/pytorch.md refuses this only "if an unfinished run has trained on from it"
Cause: python/paceline/torch/state/skipped_passes.py:SkippedPasses.settle notes a script's end only
  in a close() with no sys.exc_info(). Since 30d765c1.
"""
# Variants: --exit-0

import subprocess
import sys

import paceline

import verdict

SCRIPT = """
import sys, torch, paceline, paceline.torch as pt

def train(worker):
    model, best, bad = torch.nn.ParameterList([torch.zeros(1)]), float("inf"), 0
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
    for epoch in range(5):
        for _ in optimizer.steps(paceline.Pass(f"epoch {epoch}", 4, 1, fingerprint="data")):
            (-model[0]).backward()
            optimizer.step()
        loss = -model[0].item()
        best, bad = (loss, 0) if loss < best else (best, bad + 1)
        if bad == 2:
            break

worker = paceline.connect(sys.argv[1], "trainer")
if sys.argv[2] == "exit":
    with worker:
        sys.exit(train(worker))
train(worker)
if sys.argv[2] == "close":
    worker.close()
"""


def launch(job, end):
    return subprocess.run([sys.executable, "-c", SCRIPT, job, end]).returncode


def main(job, scratch, control):
    end = "close" if control else "exit" if "--exit-0" in sys.argv else "plain"
    assert launch(job, end) == 0
    assert paceline.observe(job).read({"0": None})["0"].item() == 20
    status = launch(job, "plain")
    print("the second run's status:", status)
    return status != 0


verdict.conclude(verdict.on_patient_cluster, main)
