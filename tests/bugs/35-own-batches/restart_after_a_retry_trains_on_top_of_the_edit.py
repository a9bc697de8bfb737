"""An epoch retries its loop after an error in its first batch, makes a named edit, and crashes. The
restart must not train the loop again on top of the edit.

With --second the error comes in the third batch, and a second source is trained before the edit.
The control has no caught error.
"""
# Variants: --second

import contextlib
import sys

import torch
from own_rows import Rows

import paceline
import paceline.torch as pt

import verdict

SECOND = "--second" in sys.argv


def launch(job, fails, crashes):
    with paceline.connect(job, "trainer") as worker:
        model = torch.nn.ParameterList([torch.zeros(8)])
        optimizer = pt.Optimizer(torch.optim.SGD(model, lr=1), model, worker)
        for epoch in optimizer.epochs("run", 1):
            for rows in [Rows(range(4)), Rows(range(4, 8))][: 1 + SECOND]:
                while True:
                    try:
                        for row in optimizer.steps(rows):
                            if fails and row == 2 * SECOND:
                                fails = False
                                raise MemoryError
                            (-model[0][row]).backward()
                            optimizer.step()
                        break
                    except MemoryError:
                        pass
            with optimizer.editing(f"decay {epoch}"):
                model[0].data.mul_(0.5)
            if crashes:
                raise KeyboardInterrupt


def main(job, scratch, control):
    with contextlib.suppress(KeyboardInterrupt):
        launch(job, fails=not control, crashes=True)
    launch(job, fails=False, crashes=False)
    weights = paceline.observe(job).read({"0": None})["0"].tolist()
    print("after the restart:", weights)
    return weights != [0.5] * 4 + [0.5 * SECOND] * 4


verdict.conclude(verdict.on_patient_cluster, main)
