"""After `paceline lr 0.01`, rank 0 of two restarts and makes its optimizer with the rate that it
had reached. That must be refused, and with the base rate both ranks must keep to the operator's.

--later: with an ExponentialLR, `paceline lr` comes two epochs after that restart.
--both: there is no `paceline lr`, and rank 1 restarts in the same epoch.
The control's restart names the base rate at once.

Promise: no script overrides `paceline lr`, and a known name with other rates is refused
Kind: wrong answer
"""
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
REFUSED = 3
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
            for _ in optimizer.steps(range(8), resumes_itself=True):  # Each has its own weight.
                seen.append(model[own].item())
                optimizer.backward(-2 * model[own].sum(), 1)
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
        if not verdict.CONTROL and start("0", 0.5, -1).wait() != REFUSED:
            return True
        verdict.need(not start("0", 1, -1).wait(), "rank 0 ends")
        verdict.need(not other.wait(), "rank 1 ends")
    rates = [
        [float(Path(scratch, f"{it} {at}").read_text()) for at in range(EPOCHS)] for it in "01"
    ]
    print("each rank's true rates by epoch:", rates)
    due = 0.125 if BOTH else 0.00125
    return not all(math.isclose(it[-1], due, rel_tol=0.05) for it in rates)


if sys.argv[1:2] == ["rank"]:
    try:
        rank(sys.argv[2], Path(sys.argv[3]), float(sys.argv[4]), int(sys.argv[5]))
    except paceline.InvalidArgument as error:
        print("refused:", error)
        verdict.need("`paceline lr" in str(error), error)
        sys.exit(REFUSED)
else:
    verdict.conclude(verdict.in_folder, main)
