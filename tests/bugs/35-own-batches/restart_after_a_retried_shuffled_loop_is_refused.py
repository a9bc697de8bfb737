"""An epoch retries its loop over a shuffled DataLoader after an error, makes a named edit, and
crashes. The restart must neither train that loader again nor be refused.

With --control the loader does not shuffle.
"""

import contextlib

import torch
from torch.utils.data import DataLoader, TensorDataset

import paceline
import paceline.torch as pt

import verdict


def launch(job, shuffle, is_first):
    with paceline.connect(job, "trainer") as worker:
        model = torch.nn.ParameterList([torch.zeros(8)])
        optimizer = pt.Optimizer(torch.optim.SGD(model, lr=1), model, worker)
        loader, fails = DataLoader(TensorDataset(torch.arange(8)), 2, shuffle), is_first
        for epoch in optimizer.epochs("run", 2):
            while True:
                try:
                    for at, (batch,) in enumerate(optimizer.steps(loader, shared=True)):
                        if fails and at == 2:
                            fails = False
                            raise MemoryError
                        (-model[0][batch].sum()).backward()
                        optimizer.step()
                    break
                except MemoryError:
                    pass
            with optimizer.editing(f"decay {epoch}"):
                model[0].data.mul_(0.5)
            if is_first:
                raise KeyboardInterrupt


def main(job, scratch, control):
    with contextlib.suppress(KeyboardInterrupt):
        launch(job, not control, is_first=True)
    launch(job, not control, is_first=False)
    weights = paceline.observe(job).read({"0": None})["0"].tolist()
    print("PyTorch has 0.75 for each row, and the job", weights)
    return weights != [0.75] * 8


verdict.conclude(verdict.on_patient_cluster, main)
