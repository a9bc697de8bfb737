"""Every rank copies one submodule into another, as for a target network or a teacher.

`model.target.load_state_dict(model.online.state_dict())` reads nothing that the other rank's load
has changed, and follows a barrier. The later rank is refused all the same, and told to add a
barrier.
The control has the later rank take its state_dict() before the barrier.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.online, self.target = nn.Linear(1, 1), nn.Linear(1, 1).requires_grad_(False)

    def forward(self, x):
        return (self.online(x) - 0.5 * self.target(x) - 1).square().mean()


def script(job, rank, barrier=None, has_loaded=None):
    torch.manual_seed(0)
    model = Model()
    optimizer = torch.optim.SGD(model.online.parameters(), lr=0.1)
    batches = [torch.ones(1, 1)] * 4
    if job:
        optimizer = pt.Optimizer(optimizer, model, paceline.connect(job), rank=rank)

    def sync():
        early = CONTROL and {name: it.clone() for name, it in model.online.state_dict().items()}
        if job:
            barrier.wait(30)
        if rank == 1:  # It is a little later.
            forks.wait(has_loaded)
        model.target.load_state_dict(early or model.online.state_dict())
        if job:
            has_loaded.set()

    for index, x in enumerate(optimizer.steps(batches) if job else batches):
        optimizer.zero_grad()
        model(x).backward()
        optimizer.step()
        if index == 1:
            sync()
    return [round(it.item(), 4) for it in model.state_dict().values()]


def main():
    results, shared = forks.mp.SimpleQueue(), (forks.mp.Barrier(2), forks.mp.Event())

    def run(job, rank):
        try:
            results.put(script(job, rank, *shared))
        except paceline.Error as error:
            results.put(str(error))

    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2, **patient) as job:
        forks.finish(*[forks.start(run, job, rank) for rank in range(2)])
    expected, seen = script(None, 0), [results.get(), results.get()]
    print(f"PyTorch: {expected}, Paceline: {seen}")
    return seen != [expected] * 2


if __name__ == "__main__":
    conclude(main)
