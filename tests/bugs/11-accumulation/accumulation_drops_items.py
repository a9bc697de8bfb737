"""With step() on every eighth batch, the workers of a pass end with unequal shares, each in the
middle of an accumulation. Those batches are recorded as trained though no gradient of them is ever
pushed, and close() says nothing. One process, or DDP, trains all of this data.
"""

import time

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, mp, start
from verdict import CONTROL, conclude, in_folder

WORKERS, EVERY, BATCH = 4, 1 if CONTROL else 8, 16
ITEMS, PASSES = 3 * WORKERS * 8 * BATCH, 12


class Model(nn.Module):
    """Training an item lowers its own row, and nothing else does."""

    def __init__(self):
        super().__init__()
        self.rows = nn.Embedding(PASSES * ITEMS, 1)
        nn.init.zeros_(self.rows.weight)

    def forward(self, ids):
        return self.rows(ids).mean()


def trainer(job, rank, refused):
    model, worker = pt.convert(Model()), paceline.connect(job)
    sgd = torch.optim.SGD(model.parameters(), lr=1.0)
    optimizer = pt.Optimizer(sgd, model, worker, rank=rank)
    try:
        for day in optimizer.epochs("days", PASSES):
            optimizer.zero_grad()
            for index, batch in enumerate(
                optimizer.steps(paceline.Pass(f"day {day}", ITEMS, BATCH))
            ):
                (model(day * ITEMS + torch.as_tensor(batch)) / EVERY).backward()
                time.sleep(0.005 * (3 if rank == 0 else 1))  # One worker is three times slower.
                if (index + 1) % EVERY == 0:
                    optimizer.step()
                    optimizer.zero_grad()
        worker.close()
    except paceline.InvalidArgument as error:
        print("refused:", error)
        refused.set()


def main(home):
    refused = mp.Event()
    with paceline.local_cluster(1, min_workers=WORKERS) as job:
        finish(*[start(trainer, job, rank, refused) for rank in range(WORKERS)])
        rows = paceline.observe(job).read({"rows.weight": list(range(PASSES * ITEMS))})
    lost = (rows["rows.weight"].reshape(PASSES, ITEMS) == 0).sum(1).tolist()
    print(
        f"expected: each pass trains all of its {ITEMS} items, a multiple of {WORKERS} "
        "workers' steps"
    )
    print(f"seen: the passes are finished, and never trained {lost} items")
    return any(lost) and not refused.is_set()


if __name__ == "__main__":
    conclude(in_folder, main)
