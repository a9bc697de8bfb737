"""An epoch retries its loop after a caught error, and crashes in the retry, before its named edit.
The restart must go on in that loop, and then make the edit.

The control has no caught error.
"""

import contextlib

import torch
from own_rows import Rows

import paceline
import paceline.torch as pt

import verdict


def launch(job, errors):
    with paceline.connect(job, "trainer") as worker:
        model = torch.nn.ParameterList([torch.zeros(4)])
        optimizer = pt.Optimizer(torch.optim.SGD(model, lr=1), model, worker)
        for epoch in optimizer.epochs("run", 2):
            rows = Rows(range(4))
            while True:
                try:
                    for row in optimizer.steps(rows):
                        if errors and row == 2:
                            raise errors.pop(0)
                        (-model[0][row]).backward()
                        optimizer.step()
                    break
                except MemoryError:
                    pass
            with optimizer.editing(f"decay {epoch}"):
                model[0].data.mul_(0.5)


def main(job, scratch, control):
    with contextlib.suppress(KeyboardInterrupt):
        launch(job, [KeyboardInterrupt] if control else [MemoryError, KeyboardInterrupt])
    launch(job, [])
    weights = paceline.observe(job).read({"0": None})["0"].tolist()
    print("PyTorch has 0.75 for each row, and the job", weights)
    return weights != [0.75] * 4


verdict.conclude(verdict.on_patient_cluster, main)
