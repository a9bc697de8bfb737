"""Lightning has limit_train_batches=4 over a pass of 10. It dies after two batches, and the restart
trains four more, so the epoch has six with no error.

The control dies before the first batch.
Promise: docs/pytorch.md: the result of one process, through kills
Cause: Lightning counts the batches of this launch, while the pass goes on where the job is.
Kind: wrong answer
"""
# Open: the job does not know where in a pass an epoch of Lightning's has begun.

import contextlib

import pytorch_lightning as pl
import torch

import paceline
import paceline.torch as pt

import verdict


def fit(worker, dies_at, trained):
    class Module(pl.LightningModule):
        def __init__(self):
            super().__init__()
            self.weight = torch.nn.Parameter(torch.zeros(1))

        def configure_optimizers(self):
            self.sgd = pt.Optimizer(torch.optim.SGD(self.parameters(), 1), self, worker)
            return self.sgd

        def train_dataloader(self):
            return self.sgd.steps(paceline.Pass("epoch", 10, 1, fingerprint="data"))

        def training_step(self, dataloader_iter):
            if (item := int(next(dataloader_iter)[0][0])) == dies_at:
                raise MemoryError
            trained.append(item)
            return -self.weight.sum()

    pl.Trainer(max_epochs=1, limit_train_batches=4, accelerator="cpu", barebones=True).fit(Module())


def main(job, scratch, control):
    trained = []
    for dies_at in 0 if control else 2, None:
        with contextlib.suppress(MemoryError), paceline.connect(job) as worker:
            fit(worker, dies_at, trained)
    print("trained:", trained)
    return trained != [0, 1, 2, 3]


verdict.conclude(verdict.on_patient_cluster, main)
