"""Rank 1 of two dies, and its restart makes the optimizer with the present rate, as from a
checkpoint of its own. That must be refused. With the first rate, the ranks must stay alike through
the changes of a ReduceLROnPlateau.
With --first it is rank 0 that dies, and with --alone only rank 0 steps the scheduler. With --twice
the restart dies too, an epoch later. The control names the first rate at once.

Promise: a known name with other rates or scheduler settings is refused
Kind: wrong answer, in silence
"""
# Variants: --first --alone --twice

import os
import subprocess
import sys
import time
from pathlib import Path

import torch

import paceline
import paceline.torch as pt

import verdict

REFUSED = 3


def rank(job, folder, lr, dies_in):
    model, own = torch.nn.ParameterList([torch.zeros(1)]), int(os.environ["RANK"])
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model, lr), model, worker)
        plateau = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer, factor=0.5, patience=0)
        for epoch in optimizer.epochs("run", 5):
            if epoch == dies_in:
                os._exit(0)
            (folder / f"{own} {epoch}").write_text(str(optimizer.param_groups[0]["lr"]))
            with worker.paused():  # As if epochs took longer than a restart.
                while not (folder / f"{1 - own} {epoch}").exists():
                    time.sleep(0.05)
            for _ in optimizer.steps(paceline.Pass(f"run {epoch}", 8, 1)):
                (-model[0].sum()).backward()
                optimizer.step()
            if not (own and "--alone" in sys.argv):
                plateau.step(1.0)


def main(job, scratch, control):
    def start(own, lr, dies_in):
        command = [sys.executable, __file__, "rank", job, scratch, str(lr), str(dies_in)]
        command += sys.argv[1:]
        return subprocess.Popen(command, env=os.environ | {"RANK": own, "WORLD_SIZE": "2"})

    lasting, dying = "10" if "--first" in sys.argv else "01"
    first = start(lasting, 1, -1)
    start(dying, 1, 2).wait()
    if not control and start(dying, 0.5, -1).wait() != REFUSED:
        return True
    if "--twice" in sys.argv:
        start(dying, 1, 3).wait()
    assert not start(dying, 1, -1).wait()
    assert not first.wait()
    rates = [[float((scratch / f"{own} {at}").read_text()) for at in range(5)] for own in "01"]
    print("each rank's rates by epoch:", rates)
    return rates != [[1, 1, 0.5, 0.25, 0.125]] * 2


if sys.argv[1:2] == ["rank"]:
    try:
        rank(sys.argv[2], Path(sys.argv[3]), float(sys.argv[4]), int(sys.argv[5]))
    except paceline.InvalidArgument as error:
        print("refused:", error)
        verdict.need("as it began" in str(error), error)
        sys.exit(REFUSED)
else:
    verdict.conclude(verdict.on_cluster, main)
