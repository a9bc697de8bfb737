"""A script computes its rate from its own count of steps. When one of two workers leaves near the
end of the pass, the other takes more steps than under DDP, and its rate is silently off.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, mp, start
from verdict import CONTROL, conclude, in_folder

WORKERS, STEPS = 2, 40


def trainer(job, rank, results):
    model, worker = nn.Linear(1, 1), paceline.connect(job)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1.0), model, worker, rank=rank)
    rates = []
    try:
        for step, _ in enumerate(optimizer.steps(paceline.Pass("day", WORKERS * STEPS, batch=1))):
            if rank == 1 and step == STEPS - 6 and not CONTROL:
                break
            rates.append(0.9**step)
            optimizer.param_groups[0]["lr"] = rates[-1]
            optimizer.zero_grad()
            model(torch.ones(1)).sum().backward()
            optimizer.step()
    except paceline.InvalidArgument as error:
        print("refused:", error)
        rates = [1]
    worker.close()
    results.put(min(rates))


def main(home):
    results = mp.SimpleQueue()
    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(
        1, replicas=1, mode="lockstep", min_workers=WORKERS, **patient
    ) as job:
        finish(*[start(trainer, job, rank, results) for rank in range(WORKERS)])
    seen = min(results.get() for _ in range(WORKERS))
    print(f"expected: DDP's last rate, {0.9 ** (STEPS - 1):.4f}, or an error\nseen: {seen:.4f}")
    return seen < 0.9 ** (STEPS + 2)


if __name__ == "__main__":
    conclude(in_folder, main)
