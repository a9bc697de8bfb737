"""A relaunched lone worker counts its steps in a buffer, and the job is rolled back to the first
launch's checkpoint just before a step's read. The worker takes the restored value for the work of
another rank 0, and silently gives up its own changes for 10 s or the rest of the loop.
In the control the rollback comes just after that read.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, start
from verdict import CONTROL, conclude, in_folder


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.rows, self.steps = nn.Embedding(10, 2), nn.Parameter(torch.zeros(1))
        self.register_buffer("seen", torch.zeros((), dtype=torch.long))

    def forward(self, ids):
        self.seen += 1
        return 0 * self.rows(ids).sum() - self.steps.sum()  # SGD adds one to `steps`.


def trainer(job, count, checkpoint):
    model, worker = pt.convert(Model()), paceline.connect(job)
    sgd = torch.optim.SGD(model.parameters(), 1.0)
    optimizer = pt.Optimizer(sgd, model, worker, rank=0, age_aware=False)
    for index, _ in enumerate(optimizer.steps(iter(range(count)))):
        is_due = checkpoint and index == 5
        if is_due and not CONTROL:
            paceline.restore(checkpoint, job, replace=True)
        optimizer.zero_grad()
        model(torch.arange(4)).backward()
        if is_due and CONTROL:
            paceline.restore(checkpoint, job, replace=True)
        optimizer.step()
    worker.close()


def main(home):
    with paceline.local_cluster(1, replicas=1, mode="lockstep") as job:
        finish(start(trainer, job, 10, None))
        paceline.checkpoint(f"{home}/checkpoint", job)
        finish(start(trainer, job, 100, f"{home}/checkpoint"))
        paceline.export(f"{home}/model.safetensors", job)
    pt.load(model := Model(), f"{home}/model.safetensors")
    steps, seen = round(model.steps.item()), model.seen.item()
    print(f"expected: the buffer counts all {steps} steps that the job holds\nseen: {seen}")
    return seen != steps


if __name__ == "__main__":
    conclude(in_folder, main)
