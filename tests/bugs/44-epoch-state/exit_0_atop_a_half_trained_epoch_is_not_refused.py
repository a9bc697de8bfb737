"""A restart validates at the top of a half-trained epoch on later weights, and stops. If it then
calls sys.exit(0) within `with paceline.connect()`, it ends with status 0 and no message.

The control leaves the block at its end, and is refused.
Kind: wrong answer (the rest of the run is untrained, and the exit code is 0)
Needs: ordinary fault
Promise: A1; docs/pytorch.md: such a restart "is refused at its next step, state_dict(), export,
  checkpoint, close() or exit"
Cause: python/paceline/_late_refusal.py:LateRefusal.keep leaves a refusal within a block to close(),
  and Worker.__exit__ neither closes nor delivers it after SystemExit(0).
"""

import subprocess
import sys

import paceline

import verdict

SCRIPT = """
import os, sys, torch, paceline, paceline.torch as pt
model, state = torch.nn.ParameterList([torch.zeros(1)]), {"best": -1.0}
with paceline.connect(sys.argv[1], "trainer") as worker:
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
    for epoch in optimizer.epochs("run", 4, state):
        if model[0].item() <= state["best"]:
            break
        state["best"] = model[0].item()
        for (item,) in optimizer.steps(paceline.Pass(f"epoch {epoch}", 4, 1, fingerprint="data")):
            if sys.argv[2] == "dies" and (epoch, item) == (1, 2):
                os.kill(os.getpid(), 9)
            (model[0] * [3, 3, -4, -4][item]).backward()  # The score dips within each epoch.
            optimizer.step()
    if sys.argv[2] == "exits":
        sys.exit(0)
"""


def main(job, scratch, control):
    for end in "dies", "leaves" if control else "exits":
        command = [sys.executable, "-c", SCRIPT, job, end]
        run = subprocess.run(command, capture_output=True, text=True)
    got = paceline.observe(job).read({"0": None})["0"].item()
    print(f"PyTorch: 8.0; the job: {got}; exit code {run.returncode}, stderr {run.stderr!r}")
    verdict.need(run.returncode == 0 or "partly trained" in run.stderr, "the script runs")
    return got != 8 and run.returncode == 0


verdict.conclude(verdict.on_patient_cluster, main)
