"""A training loop that fetches one batch ahead, as Lightning does for a pass and as copy pipelines
do, is accepted with no error, but each step then saves the next batch's items with this batch's
gradient. Every kill of the worker loses a batch that the pass counts as trained.
"""

import os
import signal

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import start
from verdict import CONTROL, conclude, in_folder

ITEMS, BATCH, KILLS = 200, 10, 3


class Model(nn.Module):
    """Training an item lowers its own row, and nothing else does."""

    def __init__(self):
        super().__init__()
        self.rows = nn.Embedding(ITEMS, 1)
        nn.init.zeros_(self.rows.weight)

    def forward(self, ids):
        return self.rows(ids).sum()


def one_ahead(batches):
    held = None
    for batch in batches:
        if held is not None:
            yield held
        held = batch
    if held is not None:
        yield held


def trainer(job, crashes):
    model, worker = pt.convert(Model()), paceline.connect(job)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1.0), model, worker, rank=0)
    batches = optimizer.steps(paceline.Pass("day 1", ITEMS, BATCH))
    try:
        for index, batch in enumerate(batches if CONTROL else one_ahead(batches)):
            optimizer.zero_grad()
            model(torch.as_tensor(batch)).backward()
            if crashes and index == 3:
                optimizer.ticket.wait(60)
                os.kill(os.getpid(), signal.SIGKILL)
            optimizer.step()
    except paceline.InvalidArgument as error:
        print("refused:", error)
        os._exit(3)
    worker.close()


def main(home):
    with paceline.local_cluster(1) as job:
        for attempt in range(KILLS + 1):
            process = start(trainer, job, attempt < KILLS)
            process.join(60)
            if process.exitcode == 3:
                return False
            assert process.exitcode == (-signal.SIGKILL if attempt < KILLS else 0)
        rows = paceline.observe(job).read({"rows.weight": list(range(ITEMS))})["rows.weight"]
    lost = int((rows == 0).sum())
    print(f"expected: all {ITEMS} items are trained\nseen: after {KILLS} kills, {lost} never were")
    return lost


if __name__ == "__main__":
    conclude(in_folder, main)
