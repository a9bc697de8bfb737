"""Lightning with accumulate_grad_batches over a sized loader: a resume from a checkpoint within an
epoch never trains that epoch's short last group, and the fit then dies with StepDropped.

Any checkpoint within an epoch does it (every_n_train_steps, val_check_interval, SIGTERM) if the
batches that remain are no multiple of `accumulate`. The epoch's own checkpoint is saved before the
error, so a second resume goes on without those batches. The control has whole groups only.
Kind: lost data, needless error
Needs: a kill
Promise: docs/pytorch-models.md#lightning (resuming with ckpt_path= and start=; "A short last group
  is scaled up"; accumulate_grad_batches=k with accumulate=k)
Cause: torch/loop/lightning.py:Trainer.fit gives the loop `limit=num_training_batches`, though a
  resumed epoch draws only the rest. So Source._own never sees `is_last`, the group stays open, and
  Loops._require_not_cut_short raises.
"""

import glob
import os

import pytorch_lightning as lightning
import torch
from pytorch_lightning.callbacks import ModelCheckpoint
from torch import nn
from torch.utils.data import DataLoader

import paceline
import paceline.torch as pt

import forks
import verdict

BATCHES = 12 if verdict.CONTROL else 11


class Model(lightning.LightningModule):
    def __init__(self, worker, dies):
        super().__init__()
        self.rows = nn.Embedding(3 * BATCHES, 1, _weight=torch.zeros(3 * BATCHES, 1))
        self.worker, self.dies = worker, dies

    def configure_optimizers(self):
        sgd = torch.optim.SGD(self.parameters(), lr=1)
        self.wrapped = pt.Optimizer(sgd, self, self.worker, start="first")
        return self.wrapped

    def train_dataloader(self):
        return self.wrapped.steps(DataLoader(range(BATCHES), batch_size=1), accumulate=4)

    def training_step(self, batch, index):
        if self.dies and index == 5:
            os._exit(0)
        return self.rows(torch.tensor([self.current_epoch * BATCHES + index])).sum()


def script(job, folder, dies):
    worker = paceline.connect(job, name="w")
    saved = sorted(glob.glob(f"{folder}/*/*.ckpt"), key=os.path.getmtime)
    callbacks = [ModelCheckpoint(folder / "steps", every_n_train_steps=1 if dies else 99)]
    trainer = lightning.Trainer(
        max_epochs=3,
        accumulate_grad_batches=4,
        callbacks=[*callbacks, ModelCheckpoint(folder / "epochs")],
        logger=False,
        enable_progress_bar=False,
        enable_model_summary=False,
    )
    try:
        trainer.fit(pt.convert(Model(worker, dies)), ckpt_path=saved[-1] if saved else None)
        worker.close()
    except paceline.Error as error:
        print(f"{type(error).__name__}: {error}")
        (folder / "failed").touch()


def main(job, folder, _):
    for dies in True, False, False:
        forks.finish(forks.start(script, job, folder, dies))
    rows = paceline.observe(job).read({"rows.weight": range(3 * BATCHES)})["rows.weight"]
    untrained = (rows[:, 0] == 0).nonzero()[0].tolist()
    print("batches that were never trained:", untrained)
    return bool(untrained) or (folder / "failed").exists()


verdict.conclude(verdict.on_cluster, main)
