"""A script halves a weight in editing() before its pass. It is preempted in mid-pass by SIGTERM,
whose handler calls sys.exit(143). Its restart finishes the pass, and has halved the weight again,
with no error. With --caught the launch fails, and a wrapper such as Hydra's logs the exception and
calls sys.exit(1). A refusal would be fine. With --control there is no handler or wrapper.
"""
# Variants: --caught

import os
import signal
import subprocess
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


def launch(job, is_stopped):
    model, worker = nn.Linear(1, 1), paceline.connect(job)
    model.scale = nn.Parameter(torch.ones(1), requires_grad=False)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 0.1), model, worker)
    with optimizer.editing(), torch.no_grad():
        model.scale.mul_(0.5)
    for index, _ in enumerate(optimizer.steps(paceline.Pass("today", 8, 1))):
        if is_stopped and index == 4:
            if "--caught" in sys.argv:
                raise MemoryError
            os.kill(os.getpid(), signal.SIGTERM)
        optimizer.zero_grad()
        model(torch.ones(1)).sum().backward()
        optimizer.step()
    worker.close()


def script():
    if not CONTROL:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    try:
        launch(sys.argv[2], sys.argv[1] == "first")
    except MemoryError:
        if CONTROL:
            raise
        sys.exit(1)
    except paceline.InvalidArgument as error:
        print(f"refused: {error}")


def main(job, scratch, control):
    for which in "first", "second":
        command = [sys.executable, __file__, which, job, *sys.argv[1:]]
        print(f"the {which} launch ends with {subprocess.run(command, check=False).returncode}")
    (scale,) = paceline.observe(job).read({"scale": None})["scale"]
    print(f"expected one halving, 0.5; seen {scale}")
    return scale != 0.5


if __name__ == "__main__":
    if sys.argv[1:2] in (["first"], ["second"]):
        script()
    else:
        conclude(on_cluster, main)
