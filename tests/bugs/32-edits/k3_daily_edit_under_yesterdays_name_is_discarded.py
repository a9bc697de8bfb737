"""A named edit at the top of a daily script is made on the first day only. Later days train new
passes without it, and nothing is said.

With --control the name has the day in it.
Kind: lost data (the edit)
Needs: plain use (a reused name)
Promise: A2 and A26 (docs/pytorch.md): an edit is refused "if its name has been used at another
  place". "Edits" states the limit for a script's top.
Cause: python/paceline/torch/state/edits.py:NamedEdit.was_made_elsewhere knows a place only by the
  loop before it, and there is none.
"""

import subprocess
import sys

import paceline

import verdict

SCRIPT = """
import sys, torch, paceline, paceline.torch as pt
job, edit, day = sys.argv[1:]
model = torch.nn.Linear(1, 1, bias=False)
torch.nn.init.zeros_(model.weight)
with paceline.connect(job) as worker:
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
    with optimizer.editing(edit):
        model.weight.data.mul_(0.5)
    for _ in optimizer.steps(paceline.Pass(day, 8, batch=1, fingerprint=day)):
        (-model.weight.sum()).backward()
        optimizer.step()
"""


def main(job, scratch, control):
    for day in "monday", "tuesday":
        edit = f"decay of {day}" if control else "decay"
        run = subprocess.run(
            [sys.executable, "-c", SCRIPT, str(job), edit, day],
            capture_output=True,
            text=True,
            timeout=100,
        )
        if (
            day == "tuesday"
            and run.returncode
            and f"InvalidArgument: editing('{edit}')" in run.stderr
        ):
            print(
                "refused:", run.stderr.splitlines()[-1]
            )  # With nothing changed, so the advice must then give PyTorch's result.
            run = subprocess.run(
                [sys.executable, "-c", SCRIPT, str(job), f"decay of {day}", day],
                capture_output=True,
                text=True,
                timeout=100,
            )
        verdict.need(run.returncode == 0, run.stderr)
    got = paceline.observe(job).read({"weight": None})["weight"].item()
    print(f"PyTorch: 12.0; the job: {got}; stderr has {run.stderr!r}")
    return got != 12


verdict.conclude(verdict.on_cluster, main)
