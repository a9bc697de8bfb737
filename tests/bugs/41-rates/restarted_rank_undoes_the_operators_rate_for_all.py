"""After `paceline lr 0.01`, rank 0 of two restarts and makes its optimizer with the rate that it
had reached. From the next epoch, rank 1, which has run all along, trains at 100 times the
operator's rate too.

In two variants the ranks' rates differ twofold for good:
--later: with an ExponentialLR, `paceline lr` comes two epochs after that restart.
--both: there is no `paceline lr`. Rank 1 restarts in the same epoch, and names the base rate.
The control's restart names the base rate.
Promise: CHANGELOG: "`paceline lr` replaces the script's rate, and no restart undoes it";
docs/pytorch.md: the rates go on as saved if a launch names "the very rate that they had reached"
Cause: Naming._goes_on writes the peer's paceline_named_lr into the running rank's group.
name_rates() takes that for a rate that is newer than the operator's. With a scheduler's base the
ranks keep unlike named rates, and the operator's rate is divided by those. With --both, rank 1
takes rank 0's named rate, at its first epoch's end, for an earlier launch's base.
Kind: wrong answer
"""
# Open: wrong answer.
# Variants: --later --both

import math
import os
import subprocess
import sys
import time
from pathlib import Path

import torch

import paceline
import paceline.torch as pt

import verdict

LATER, BOTH, EPOCHS = "--later" in sys.argv, "--both" in sys.argv, 5
CHANGE_IN = None if BOTH else 4 if LATER else 1


def rank(job, folder, lr, dies_in):
    model, own = torch.nn.ParameterList([torch.zeros(1), torch.zeros(1)]), int(os.environ["RANK"])
    with paceline.connect(job, f"rank{own}") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model, lr), model, worker)
        if LATER:
            decay = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
        else:
            plateau = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer, factor=0.5, patience=0)
        for epoch in optimizer.epochs("run", EPOCHS):
            if epoch == dies_in:
                os._exit(0)
            if epoch == CHANGE_IN and not own:
                subprocess.run(["paceline", "lr", "0.01", "--job", job], check=True)
            (folder / f"{own} {epoch}").touch()
            with worker.paused():  # As if epochs took longer than a restart.
                while not (folder / f"{1 - own} {epoch}").exists():
                    time.sleep(0.05)
            seen = []
            for _ in optimizer.steps(range(8)):  # Each rank trains a weight of its own.
                seen.append(model[own].item())
                (-2 * model[own].sum()).backward()
                optimizer.step()
            (folder / f"{own} {epoch}").write_text(f"{seen[-1] - seen[-2]:.3g}")
            if not LATER:
                plateau.step(1.0)
            elif epoch:
                decay.step()


def main(scratch):
    def start(own, lr, dies_in):
        command = [sys.executable, __file__, "rank", job, scratch, str(lr), str(dies_in)]
        return subprocess.Popen(
            command + sys.argv[1:], env=os.environ | {"RANK": own, "WORLD_SIZE": "2"}
        )

    options = {"mode": "lockstep", "min_workers": 2, "silent_timeout": 60, "idle_timeout": 60}
    with paceline.local_cluster(1, replicas=1, **options) as job:
        other = start("1", 1, 2 if BOTH else -1)
        start("0", 1, 2).wait()
        if BOTH:
            other.wait()
            other = start("1", 1, -1)
        verdict.need(not start("0", 1 if verdict.CONTROL else 0.5, -1).wait(), "rank 0 ends")
        verdict.need(not other.wait(), "rank 1 ends")
    rates = [
        [float(Path(scratch, f"{it} {at}").read_text()) for at in range(EPOCHS)] for it in "01"
    ]
    print("each rank's true rates by epoch:", rates)
    due, judged = 0.125 if BOTH else 0.00125, rates if LATER or BOTH else rates[1:]
    return not all(math.isclose(it[-1], due, rel_tol=0.05) for it in judged)


if sys.argv[1:2] == ["rank"]:
    rank(sys.argv[2], Path(sys.argv[3]), float(sys.argv[4]), int(sys.argv[5]))
else:
    verdict.conclude(verdict.in_folder, main)
