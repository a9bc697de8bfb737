"""A stream is taken in two epochs, each with a named edit. The loop over the first part is entered
again after a caught error. After a crash, the restart must train each of the other rows once.

The control has no caught error.
"""

import contextlib

import torch
from own_rows import Rows

import paceline
import paceline.torch as pt

import verdict


def launch(job, fails, crashes):
    with paceline.connect(job, "trainer") as worker:
        model = torch.nn.ParameterList([torch.zeros(12), torch.zeros(1)])
        optimizer = pt.Optimizer(torch.optim.SGD(model, lr=1), model, worker)
        for epoch in optimizer.epochs("run", 2):
            stream = Rows(range(6 * (epoch + 1)))  # As far as this epoch is to take it.
            while True:
                try:
                    for row in optimizer.steps(stream, name="rows"):
                        (-model[0][row]).backward()
                        optimizer.step()
                        if fails and row == 1:
                            fails = False
                            raise OSError("as from a logger")
                    break
                except OSError:
                    pass
            with optimizer.editing("edit"):
                model[1].data.add_(1)
            if crashes:
                raise KeyboardInterrupt


def main(job, scratch, control):
    with contextlib.suppress(KeyboardInterrupt):
        launch(job, fails=not control, crashes=True)
    launch(job, fails=False, crashes=False)
    counts = paceline.observe(job).read({"0": None})["0"].tolist()
    print("times that each row was trained:", counts)
    return counts != [1] * 12


verdict.conclude(verdict.on_patient_cluster, main)
