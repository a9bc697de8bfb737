"""One stream is taken in three slices, with a named edit after each. After a crash in the second
edit's epoch, the restart must train the last slice, and none twice.

The control has no crash.
"""

import contextlib

import torch
from own_rows import Rows

import paceline
import paceline.torch as pt

import verdict


def launch(job, crashes):
    with contextlib.suppress(KeyboardInterrupt), paceline.connect(job, "trainer") as worker:
        model = torch.nn.ParameterList([torch.zeros(6)])
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for epoch in optimizer.epochs("run", 3):
            stream = Rows(range(2 * (epoch + 1)))  # As far as this epoch is to take it.
            for item in optimizer.steps(stream, name="items"):
                (-model[0][item]).backward()
                optimizer.step()
            with optimizer.editing("clamp"):
                model[0].data.clamp_(max=9)
            if crashes and epoch == 1:
                raise KeyboardInterrupt


def main(job, scratch, control):
    launch(job, crashes=not control)
    launch(job, crashes=False)
    counts = paceline.observe(job).read({"0": None})["0"].tolist()
    print("times that each item was trained:", counts)
    return counts != [1] * 6


verdict.conclude(verdict.on_patient_cluster, main)
