"""Lightning trains passes with a ReduceLROnPlateau, saves with save_on_train_epoch_end=True, and
resumes with ckpt_path=, as the manual says. It dies in an epoch's validation. The resume finds that
epoch's pass finished and judges the very weights of its end, but is refused: "give the optimizer a
fixed schedule".

The control dies amid that pass.
Promise: docs/pytorch-models.md: a ReduceLROnPlateau goes on rightly from an epoch's end
Cause: Loop._finish() takes every finished pass for a replay, even if the job has no step after it.
Kind: needless error
"""

import contextlib

import pytorch_lightning as pl
import torch
from pytorch_lightning.callbacks import ModelCheckpoint
from torch.optim import lr_scheduler
from torch.utils.data import DataLoader

import paceline
import paceline.torch as pt

import verdict


def fit(worker, folder, dies_at, rates):
    class Module(pl.LightningModule):
        def __init__(self):
            super().__init__()
            self.weight = torch.nn.Parameter(torch.zeros(1))

        def configure_optimizers(self):
            self.sgd = torch.optim.SGD(self.parameters(), 1)
            self.sgd = pt.Optimizer(self.sgd, self, worker, start="run", scheduler=[])
            plateau = lr_scheduler.ReduceLROnPlateau(self.sgd, patience=0, factor=0.5)
            return {"optimizer": self.sgd, "lr_scheduler": plateau, "monitor": "loss"}

        def train_dataloader(self):
            data = paceline.Pass(f"epoch {self.current_epoch}", 4, 1, fingerprint="data")
            return self.sgd.steps(data)

        def training_step(self, dataloader_iter):
            item = int(next(dataloader_iter)[0][0])
            if (self.current_epoch, item) == dies_at:
                raise MemoryError
            rates[self.current_epoch, item] = self.sgd.param_groups[0]["lr"]
            return -self.weight.sum()

        def val_dataloader(self):
            return DataLoader(range(1))

        def validation_step(self, batch, index):
            if (self.current_epoch, "validation") == dies_at:
                raise MemoryError
            self.log("loss", self.weight.item())

    last = folder / "last.ckpt"
    pl.Trainer(
        max_epochs=3,
        num_sanity_val_steps=0,
        reload_dataloaders_every_n_epochs=1,
        callbacks=[ModelCheckpoint(folder, save_last=True, save_on_train_epoch_end=True)],
        accelerator="cpu",
        logger=False,
        enable_progress_bar=False,
        enable_model_summary=False,
    ).fit(Module(), ckpt_path=last if last.exists() else None)


def main(job, scratch, control):
    rates = {}
    for dies_at in (1, 2 if control else "validation"), None:
        try:
            with contextlib.suppress(MemoryError), paceline.connect(job) as worker:
                fit(worker, scratch, dies_at, rates)
        except paceline.InvalidArgument as error:
            print("refused:", error)
            return True
    print(list(rates.values()))
    return list(rates.values()) != [1] * 8 + [0.5] * 4


verdict.conclude(verdict.on_patient_cluster, main)
