"""A loop is left by `break` while its last step is pending, and that step is then dropped. The
adapter's own wait counts as the script's having seen the drop, so close() returns normally.
StepDropped comes from leaving, for a drop that was neither seen nor handed out again."""

import subprocess
import threading

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude


def with_adapter(worker, after_push):
    model = nn.Linear(1, 1, bias=False)
    nn.init.zeros_(model.weight)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
    for batch in optimizer.steps([torch.ones(1, 1)] * 5):
        optimizer.zero_grad()
        optimizer.backward(-model(batch).sum(), 1)
        optimizer.step()
        after_push()
        break


def without_adapter(worker, after_push):
    table = worker.dense("weight", size=1)
    for step, batch in worker.steps([[1.0]] * 5):
        step.push({table: batch})
        after_push()
        break


def main(control):
    with paceline.local_cluster(shards=1, replicas=1, mode="lockstep") as job:
        slow = paceline.connect(job, name="slow")
        step = slow.begin()  # The other's step is pending for as long as this one is open.

        def fault():
            subprocess.run(["paceline", "evict", "w", "--job", job], check=True)
            step.push()

        worker, timer = paceline.connect(job, name="w"), threading.Timer(0.5, fault)
        (without_adapter if control else with_adapter)(worker, timer.start)
        timer.join()
        slow.close()
        try:
            worker.close()
            told = False
        except paceline.StepDropped:
            told = True
        weight = float(paceline.observe(job).read({"weight": None})["weight"][0])
    assert weight == 0, "the step was not dropped"
    print(f"the step was dropped, so close() must raise StepDropped. It did: {told}")
    return int(not told)


if __name__ == "__main__":
    conclude(main, CONTROL)
