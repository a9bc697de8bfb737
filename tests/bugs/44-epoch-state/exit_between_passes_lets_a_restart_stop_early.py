"""A script with early stopping, and no `with` for its worker, answers SIGTERM with sys.exit(1)
between two passes. Its restart sees no progress in the passes that it skips, and ends with no
error.

In the control it has no handler for the signal, and the restart is refused.
Kind: wrong answer
Needs: ordinary fault
Promise: docs/pytorch.md, first lines: one process's result through kills, or an error.
Cause: SkippedPasses.note_exit() takes any orderly exit of the main process for the script's end.
"""
# Open: Python does not tell an exit handler of a sys.exit().

import subprocess
import sys

import paceline

import verdict

SCRIPT = """
import signal, sys, torch, paceline, paceline.torch as pt

if sys.argv[2] == "handles":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
model, best, bad = torch.nn.ParameterList([torch.zeros(1)]), 0, 0
worker = paceline.connect(sys.argv[1], "trainer")
optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
for epoch in range(8):
    if epoch == 4 and sys.argv[2] != "restart":
        signal.raise_signal(signal.SIGTERM)
    for _ in optimizer.steps(paceline.Pass(f"epoch {epoch}", 5, 1, fingerprint="data")):
        (-model[0]).backward()
        optimizer.step()
    best, bad = (model[0].item(), 0) if model[0].item() > best else (best, bad + 1)
    if bad == 2:
        break
worker.close()
"""


def main(job, _, control):
    def launch(how):
        return subprocess.run([sys.executable, "-c", SCRIPT, job, how], stderr=subprocess.PIPE)

    verdict.need(launch("dies" if control else "handles").returncode, "the first launch fails")
    restart = launch("restart")
    if b"which it has skipped" in restart.stderr:
        return False
    verdict.need(not restart.returncode, restart.stderr)
    got = paceline.observe(job).read({"0": None})["0"].item()
    print("PyTorch: 40.0; the job:", got)
    return got != 40


verdict.conclude(verdict.on_patient_cluster, main)
