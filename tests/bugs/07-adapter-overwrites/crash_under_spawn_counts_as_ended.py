"""Under torch.multiprocessing.spawn, an exception that the script does not catch still counts as
its good end. The restart then silently repeats the edit before the first loop. With --schedule it
is refused, where the schedule should go on.
"""
# Variants: --schedule

import contextlib
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster

HAS_SCHEDULE = "--schedule" in sys.argv


def script(_, job, crashes):
    model = nn.Linear(1, 1, bias=False)
    nn.init.constant_(model.weight, 8)
    worker = paceline.connect(job, name="w")
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
    schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5) if HAS_SCHEDULE else None
    if not schedule:
        with optimizer.editing(), torch.no_grad():
            model.weight.mul_(0.5)
    for _ in optimizer.steps(range(3) if schedule else paceline.Pass("day 1", 3, 1)):
        optimizer.zero_grad()
        (-model.weight.sum()).backward()
        optimizer.step()
        if schedule:
            schedule.step()
    if crashes:
        raise OSError("the validation data is missing")


def main(job, *_):
    # A forked process skips atexit.
    method = "fork" if CONTROL else "spawn"
    with contextlib.suppress(torch.multiprocessing.ProcessRaisedException):
        torch.multiprocessing.start_processes(script, (job, True), start_method=method)
    before = paceline.observe(job).read({"weight": None})["weight"]
    try:
        script(0, job, False)
    except paceline.InvalidArgument as error:
        print(f"refused: {error}")
        return HAS_SCHEDULE
    after = paceline.observe(job).read({"weight": None})["weight"]
    print(f"the weight was {before} after the crash, and is {after} after the restart")
    return not HAS_SCHEDULE and before != after


if __name__ == "__main__":
    conclude(on_cluster, main)
