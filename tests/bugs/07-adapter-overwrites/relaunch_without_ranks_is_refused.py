"""Two named workers with no rank load a checkpoint, and the launch crashes in its first batch.

The relaunch loads another. The second worker now comes first, and is refused for having used the
other's warm start, though it has only looked at the names of a state_dict(). The control does not.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude


def script(worker, number, launch, barrier):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(2, 1), nn.Linear(1, 1, bias=False))
    checkpoint = {key: torch.full_like(it, launch) for key, it in model.state_dict().items()}
    optimizer = torch.optim.SGD(pt.convert(model).parameters(), lr=0.25)
    order = (0, 1) if launch == 1 else (1, 0)
    for turn in order:
        barrier.wait(30)
        if turn == number:
            optimizer = pt.Optimizer(optimizer, model, worker)
    for turn in order:
        barrier.wait(30)
        if turn == number:
            assert CONTROL or model.state_dict().keys() == checkpoint.keys()
            model.load_state_dict(checkpoint)
    for _ in optimizer.steps(range(1)):
        model(torch.tensor([0])).backward()
        if launch == 1:
            barrier.wait(30)
            raise FloatingPointError("the wrong checkpoint")
        optimizer.step()
    return model[1].weight.item()


def main():
    results, barrier = forks.mp.SimpleQueue(), forks.mp.Barrier(2)

    def run(job, number, launch):
        try:
            with paceline.connect(job, name=f"w{number}") as worker:
                results.put(script(worker, number, launch, barrier))
        except Exception as error:
            results.put(repr(error))
            if launch == 2:
                barrier.abort()

    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2, **patient) as job:
        for launch in (1, 2):
            forks.finish(*[forks.start(run, job, number, launch) for number in range(2)])
            seen = [results.get(), results.get()]
    print(f"DDP ends with 1.5 on each rank. Paceline: {seen}")
    return seen != [1.5, 1.5]


if __name__ == "__main__":
    conclude(main)
