"""A lone worker clips by hand, and carries the rest of one pass into the next. The job is rolled
back to a checkpoint from in between, and the restarted script does not get that gradient back.
With --control there is no rollback.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import conclude, on_cluster

BATCHES, STEPS_AT = 4, (0, 2, 7)


def train(job, passes):
    model = nn.Linear(2 * BATCHES, 1, bias=False)
    nn.init.zeros_(model.weight)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for part in range(passes):
            for items in optimizer.steps(paceline.Pass(f"part {part}", BATCHES, 1)):
                ids = items + part * BATCHES
                model(torch.eye(2 * BATCHES)[ids]).sum().backward()
                if ids[0] in STEPS_AT:
                    nn.utils.clip_grad_value_(model.parameters(), 0.5)
                    optimizer.step()
                    optimizer.zero_grad()


def main(job, folder, control):
    train(job, 1)
    paceline.checkpoint(folder / "saved", job)
    train(job, 2)
    if not control:
        paceline.restore(folder / "saved", job, replace=True)
        train(job, 2)
    trained = paceline.observe(job).read({"weight": None})["weight"].ravel() != 0
    print(f"expected: each item is trained\nseen: {trained.astype(int)}")
    return not trained.all()


if __name__ == "__main__":
    conclude(on_cluster, main)
