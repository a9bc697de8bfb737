"""A daily script: rank 0 loads weights in editing(), both ranks meet at a barrier, and they train
on that day's pass. On the second day rank 0's load is kept back until its own loop begins. Rank 1,
which is ready sooner, trains on the old weights, and the load then erases its saved steps.
The script ends without close(). With --control the second day runs on a new job.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude, on_cluster

ITEMS = 4


def rank_main(job, rank, day, barrier, trained):
    model = nn.Linear(ITEMS, 1, bias=False)
    worker = paceline.connect(job, f"w{rank}")
    sgd = torch.optim.SGD(model.parameters(), lr=1)
    optimizer = pt.Optimizer(sgd, model, worker, rank=rank)
    barrier.wait(60)
    if rank == 0:
        with optimizer.editing():
            model.load_state_dict({"weight": torch.full((1, ITEMS), 100.0 * day)})
    barrier.wait(60)
    if rank == 0:
        forks.wait(trained)  # It prepares its data for longer.
    for index, items in enumerate(optimizer.steps(paceline.Pass(f"day {day}", ITEMS, 1))):
        optimizer.zero_grad()
        model(torch.eye(ITEMS)[items]).sum().backward()
        optimizer.step()
        if index == 1:
            optimizer.ticket.wait()
            trained.set()
    barrier.wait(60)


def main(job, *_):
    for day in (2,) if CONTROL else (1, 2):
        shared = forks.mp.Barrier(2), forks.mp.Event()
        forks.finish(*(forks.start(rank_main, job, rank, day, *shared) for rank in (0, 1)))
    seen = paceline.observe(job).read({"weight": None})["weight"].ravel().tolist()
    print(f"expected 200 less a step, of at most 1, for each item; seen {seen}")
    return not all(199 <= each < 200 for each in seen)


if __name__ == "__main__":
    conclude(on_cluster, main)
