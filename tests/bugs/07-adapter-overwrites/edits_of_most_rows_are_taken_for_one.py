"""Two ranks halve other rows of one table in an epoch: 0 to 5, and 9 down to 4. The later edit is
skipped whole, so rows 6 to 9 keep their values. With --control each edits at most half of the rows.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude, on_cluster


def rank_main(job, rank, begun, edited):
    model = pt.convert(nn.Embedding.from_pretrained(torch.ones(11, 1), freeze=False))
    rows = 5 if CONTROL else 6
    with paceline.connect(job, f"w{rank}") as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=1)
        optimizer = pt.Optimizer(sgd, model, worker, rank=rank)
        begun.wait(60)
        for _ in optimizer.epochs("run", 1):
            for _ in optimizer.steps(range(2)):
                optimizer.zero_grad()
                model(torch.tensor([10])).sum().backward()
                optimizer.step()
            begun.wait(60)
            if rank == 1:
                forks.wait(edited)
            with optimizer.editing(), torch.no_grad():
                model.weight[list(range(10 - rows, 10) if rank else range(rows))] *= 0.5
            edited.set()


def main(job, *_):
    shared = forks.mp.Barrier(2), forks.mp.Event()
    forks.finish(*(forks.start(rank_main, job, rank, *shared) for rank in (0, 1)))
    seen = paceline.observe(job).read({"weight": list(range(10))})["weight"].ravel().tolist()
    print(f"expected no row to be 1 still; seen {seen}")
    return 1 in seen


if __name__ == "__main__":
    conclude(on_cluster, main)
