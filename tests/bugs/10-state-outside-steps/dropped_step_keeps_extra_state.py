"""Extra state that grows in a step is written to the job at once, not with the step. When that step
is dropped and its batch repeated, the job keeps the change twice.
"""

import time

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, mp, start
from verdict import CONTROL, conclude, in_folder

STEPS = 30


class Model(nn.Linear):
    def __init__(self):
        super().__init__(1, 1)
        self.seen = []

    def get_extra_state(self):
        return list(self.seen)

    def set_extra_state(self, state):
        self.seen = list(state)


def trainer(job, rank, results):
    model, worker = Model(), paceline.connect(job)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=0.1), model, worker, rank=rank)
    for index, batch in enumerate(optimizer.steps(range(STEPS if rank == 0 else 10 * STEPS))):
        optimizer.zero_grad()
        model(torch.ones(1)).sum().backward()
        time.sleep(0.02)
        if rank == 0:
            model.seen.append((batch, f"{batch:0200}"))
            if index == 10 and not CONTROL:  # A stall, for which the step is dropped.
                time.sleep(4)
        optimizer.step()
    worker.close()
    if rank == 0:
        optimizer.refresh()
        results.put([batch for batch, _ in model.seen])


def main(home):
    results = mp.Queue()
    with paceline.local_cluster(1, min_workers=2) as job:
        finish(*[start(trainer, job, rank, results) for rank in range(2)])
    seen = results.get(timeout=10)
    print(f"expected: the job's extra state lists each of {STEPS} batches once\nseen: {seen}")
    return sorted(seen) != list(range(STEPS))


if __name__ == "__main__":
    conclude(in_folder, main)
