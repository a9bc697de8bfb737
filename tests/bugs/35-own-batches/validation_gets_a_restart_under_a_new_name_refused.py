"""A script trains only passes in epochs(), and validates in steps(). Its restart under another
name, as of a new pod, is refused for batches of its own, though no such batch is ever trained.

The control validates without steps(). Older versions go on, with the right result.
Kind: broken promise (an error where it should work)
Needs: an ordinary fault
Promise: A1 and A45
Cause: python/paceline/torch/state/attendance.py:Attendance._enter_by_name goes by the record of the
  fleet, which gather() also writes for a loop that only scores.
"""

import contextlib

import torch

import paceline
import paceline.torch as pt

import verdict


def launch(job, name, crashes):
    with contextlib.suppress(KeyboardInterrupt), paceline.connect(job, name) as worker:
        model = torch.nn.ParameterList([torch.zeros(6)])
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for epoch in optimizer.epochs("run", 3):
            if crashes and epoch == 1:
                raise KeyboardInterrupt
            for item in optimizer.steps(paceline.Pass(f"epoch {epoch}", 6, 1, fingerprint="data")):
                (-model[0][item]).backward()
                optimizer.step()
            if not verdict.CONTROL:
                for _ in optimizer.steps(range(2)):
                    optimizer.skip()


def main(job, scratch, control):
    launch(job, "pod-a", crashes=True)
    try:
        launch(job, "pod-b", crashes=False)
    except paceline.InvalidArgument as error:
        print("refused:", error)
        return True
    return False


verdict.conclude(verdict.on_patient_cluster, main)
