"""Two ranks in lockstep compute their rate from their count of steps, and each stops after 40. One
starts five steps late. When the first has gone it is refused, though it only makes up those steps.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, mp, start, wait
from verdict import CONTROL, conclude

STEPS, LATE_BY = 40, 0 if CONTROL else 5


def trainer(job, is_late, is_due, has_joined, results):
    if is_late:
        wait(is_due)
    model, worker = nn.Linear(1, 1), paceline.connect(job)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1.0), model, worker)
    if is_late:
        has_joined.set()
    try:
        for step, _ in enumerate(optimizer.steps(paceline.Pass("day", 1000, batch=1))):
            if step == STEPS:
                break
            if step == LATE_BY and not is_late:
                is_due.set()
                wait(has_joined)
            optimizer.param_groups[0]["lr"] = 0.9**step
            optimizer.zero_grad()
            model(torch.ones(1)).sum().backward()
            optimizer.step()
    except paceline.InvalidArgument as error:
        print("refused:", error)
    worker.close()
    results.put(step)


def main():
    events, results = (mp.Event(), mp.Event()), mp.SimpleQueue()
    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(1, replicas=1, mode="lockstep", **patient) as job:
        finish(*[start(trainer, job, is_late, *events, results) for is_late in (False, True)])
    seen = [results.get() for _ in range(2)]
    print(f"expected: both take {STEPS} steps\nseen: {seen}")
    return seen != [STEPS, STEPS]


if __name__ == "__main__":
    conclude(main)
