"""Each day's training runs in a process of multiprocessing's, which forks by default, and returns
without closing its worker. That counts as a crash, so the next day silently goes on from the old
schedule. Under --control the process is spawned, and the next day is refused as documented.
"""

import multiprocessing

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


def day(job, results):
    model = nn.Linear(1, 1)
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    optimizer = pt.Optimizer(optimizer, model, paceline.connect(job))
    schedule, rates = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5), []
    try:
        for _ in optimizer.steps(range(3)):
            rates.append(schedule.get_last_lr()[0])
            optimizer.zero_grad()
            model(torch.ones(1)).backward()
            optimizer.step()
            schedule.step()
    except paceline.InvalidArgument:
        rates = "refused"
    results.put(rates)


def main(job, *_):
    context = multiprocessing.get_context("spawn" if CONTROL else "fork")
    results, days = context.SimpleQueue(), []
    for _ in range(2):
        process = context.Process(target=day, args=(job, results))
        process.start()
        process.join()
        assert process.exitcode == 0
        days.append(results.get())
    print(days)
    return days[1] not in (days[0], "refused")


if __name__ == "__main__":
    conclude(on_cluster, main)
