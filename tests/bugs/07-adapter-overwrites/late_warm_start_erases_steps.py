"""Every rank calls load_state_dict() after making the optimizer, and one is a little slower. The
job counts as untrained while that rank holds clock 0, so its load silently erases the steps that
the others have had acknowledged, whose items the pass never hands out again.
"""

import time

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, mp, start
from verdict import CONTROL, conclude, in_folder

ITEMS, BATCH = 400, 10


class Model(nn.Module):
    """Training an item lowers its own row, and nothing else does."""

    def __init__(self):
        super().__init__()
        self.rows = nn.Embedding(ITEMS, 1)

    def forward(self, ids):
        return self.rows(ids).mean()


def trainer(job, rank, joined, saved):
    model, worker = pt.convert(Model()), paceline.connect(job)
    sgd = torch.optim.SGD(model.parameters(), lr=1.0)
    optimizer = pt.Optimizer(sgd, model, worker, rank=rank)
    joined.wait(90)
    if rank == 1 and not CONTROL:  # Its torch.load() takes a moment longer.
        while saved.value < 3:
            time.sleep(0.005)
    try:
        model.load_state_dict({"rows.weight": torch.ones(ITEMS, 1)})
    except paceline.Error as error:
        print("refused:", error)
    if CONTROL:
        joined.wait(90)
    for batch in optimizer.steps(paceline.Pass("day 2", ITEMS, BATCH)):
        optimizer.zero_grad()
        model(torch.as_tensor(batch)).backward()
        time.sleep(0.3 if saved.value < 5 else 0)
        optimizer.step()
        optimizer.ticket.wait(60)
        saved.value += 1
    worker.close()


def main(home):
    joined, saved = mp.Barrier(2), mp.Value("i")
    with paceline.local_cluster(1, min_workers=2) as job:
        finish(*[start(trainer, job, rank, joined, saved) for rank in range(2)])
        rows = paceline.observe(job).read({"rows.weight": list(range(ITEMS))})["rows.weight"]
        counted = paceline.status(job)["examples"]
    lost = int((rows == 1).sum())
    print(f"expected: all {ITEMS} items have moved their row, or the late load is refused")
    print(f"seen: the job counts {counted} examples, and {lost} items have left no trace")
    return lost


if __name__ == "__main__":
    conclude(in_folder, main)
