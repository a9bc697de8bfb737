"""A worker that is frozen for over 10 s inside optimizer.epochs() comes back with the state of its
old epoch, judges the newest model by it, and writes it over the job's. The best loss rises, best.pt
is replaced by a worse model, the patience starts again, and ReduceLROnPlateau's rate goes back up
for every worker.
"""

import itertools
import json
import os
import signal
import time
from pathlib import Path

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, mp, start, wait
from verdict import CONTROL, conclude, in_folder

EPOCHS, BEST_AT = 9, 5.0


class Model(nn.Module):
    """Training raises the weight in each epoch. Validation is best near BEST_AT."""

    def __init__(self):
        super().__init__()
        self.weight = nn.Parameter(torch.zeros(1))

    def forward(self):
        return self.weight.sum()


def trainer(job, home, rank, reached, may_go_on):
    model, worker = Model(), paceline.connect(job)
    sgd = torch.optim.SGD(model.parameters(), lr=1.0)
    optimizer = pt.Optimizer(sgd, model, worker, rank=rank, age_aware=False)
    plateau = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer, factor=0.1, patience=0)
    state = {"best": float("inf"), "bad": 0}
    for epoch in optimizer.epochs("day 1", EPOCHS, state):
        if rank == 0:
            with open(f"{home}/log", "a") as log:
                print(json.dumps([epoch, state, sgd.param_groups[0]["lr"]]), file=log)
        reached[epoch].set()
        if rank == 0 and epoch == 6:  # Stands for a long epoch.
            with optimizer.paused():
                wait(may_go_on)
        for _batch in optimizer.steps(paceline.Pass(f"day 1, {epoch}", 16, batch=1)):
            optimizer.zero_grad()
            (-model() / 8).backward()
            time.sleep(0.02)
            optimizer.step()
        with optimizer.paused(), torch.no_grad():
            loss = loss_of(model().item())
        plateau.step(loss)
        state["bad"] += 1
        if loss < state["best"]:
            state.update(best=loss, bad=0)
            torch.save(model.state_dict(), f"{home}/best{rank}")
            os.replace(f"{home}/best{rank}", f"{home}/best.pt")
    worker.close()


def guarded(job, home, rank, reached, may_go_on):
    """The returning worker may also be told to start again."""
    try:
        trainer(job, home, rank, reached, may_go_on)
    except paceline.Error as error:
        if rank == 0 or CONTROL:
            raise
        print("rank 1 is refused:", error)
        reached[6].set()


def loss_of(weight):
    return abs(weight - BEST_AT)


def main(home):
    with paceline.local_cluster(1, min_workers=2) as job:
        reached, may_go_on = [[mp.Event() for _ in range(EPOCHS)] for _ in range(2)], mp.Event()
        ranks = [start(guarded, job, home, rank, reached[rank], may_go_on) for rank in range(2)]
        try:
            wait(reached[1][1])
            time.sleep(0.05)
            if not CONTROL:
                os.kill(ranks[1].pid, signal.SIGSTOP)
            wait(reached[0][6])
            saved_before = loss_of(torch.load(f"{home}/best.pt")["weight"].item())
        finally:
            os.kill(ranks[1].pid, signal.SIGCONT)
        wait(reached[1][6])
        may_go_on.set()
        finish(*ranks)
    log = [json.loads(line) for line in Path(f"{home}/log").read_text().splitlines(True)]
    for epoch, state, rate in log:
        print(f"rank 0 begins epoch {epoch} with {state}, rate {rate:g}")
    saved = loss_of(torch.load(f"{home}/best.pt")["weight"].item())
    print("expected: the best loss and the rate never rise, and best.pt never gets worse")
    print(f"seen: best.pt had loss {saved_before:.3f} at epoch 6, and has {saved:.3f} at the end")
    rises = [b[1]["best"] > a[1]["best"] or b[2] > a[2] for a, b in itertools.pairwise(log)]
    return any(rises) or saved > saved_before + 1e-6


if __name__ == "__main__":
    conclude(in_folder, main)
