"""A restart validates at the top of a half-trained epoch on later weights, stops, and ends with no
error. PyTorch would have gone on.

The script leaves its worker to the exit of the process. With --control it is not killed.
Kind: wrong answer (the rest of the run is untrained, and the exit code is 0)
Needs: ordinary fault
Promise: A1 and A2 (docs/pytorch.md, first lines): one process's result through kills, or an error.
  It is in docs/known-issues.md.
Cause: python/paceline/torch/state/course.py:Course._leave_epochs only keeps
  Epochs.objection_to_stop() for a later save, step or close().
"""

import subprocess
import sys

import paceline

import verdict

SCRIPT = """
import os, sys, torch, paceline, paceline.torch as pt
model = torch.nn.Linear(1, 1, bias=False)
torch.nn.init.zeros_(model.weight)
sgd = torch.optim.SGD(model.parameters(), lr=1)
optimizer = pt.Optimizer(sgd, model, paceline.connect(sys.argv[1], "trainer"))
state = {"best": -1.0}
for epoch in optimizer.epochs("run", 4, state):
    if model.weight.item() <= state["best"]:
        break
    state["best"] = model.weight.item()
    for (item,) in optimizer.steps(paceline.Pass(f"epoch {epoch}", 4, batch=1)):
        if sys.argv[2] == "dies" and (epoch, item) == (1, 2):
            os.kill(os.getpid(), 9)
        (model.weight.sum() * [3, 3, -4, -4][item]).backward()  # The score dips within each epoch.
        optimizer.step()
"""


def main(job, scratch, control):
    for life in ["lives"] if control else ["dies", "lives"]:
        run = subprocess.run(
            [sys.executable, "-c", SCRIPT, str(job), life],
            capture_output=True,
            text=True,
            timeout=100,
        )
    got = paceline.observe(job).read({"weight": None})["weight"].item()
    print(f"PyTorch: 8.0; the job: {got}; exit code {run.returncode}, stderr {run.stderr!r}")
    told = [
        it
        for it in run.stderr.splitlines()
        if "epoch" in it and not it.startswith("the job has finished")
    ]
    verdict.need(run.returncode == 0 or told, "the script runs")
    return got != 8 and not told


verdict.conclude(verdict.on_cluster, main)
