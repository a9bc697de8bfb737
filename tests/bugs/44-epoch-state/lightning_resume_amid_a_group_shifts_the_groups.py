"""Lightning with accumulate_grad_batches=4 resumes from a checkpoint after batch 5, amid a group,
as one at a SIGTERM or a val_check_interval may be. It saves again after its next step, and dies.

The job lacks the batches of that step, and the next resume goes on after them. With --max-steps
there is no second kill, and the fit ends in StepDropped. The control saves after batch 4.
Kind: lost data
Needs: two kills
Promise: docs/pytorch-models.md#lightning ("A resume raises RolledBack if it would skip batches that
  the job lacks")
Cause: the loop's groups begin with its first batch, and Lightning's with the epoch's.
"""
# Variants: --max-steps

import os
import sys

import pytorch_lightning as lightning
import torch
from torch import nn
from torch.utils.data import DataLoader

import paceline
import paceline.torch as pt

import forks
import verdict

BATCHES, FIRST = 16, 4 if verdict.CONTROL else 5
HAS_MAX_STEPS = "--max-steps" in sys.argv


class Model(lightning.LightningModule):
    def __init__(self, worker, path, dies_after):
        super().__init__()
        self.rows = nn.Embedding(BATCHES, 1, _weight=torch.zeros(BATCHES, 1))
        self.worker, self.path, self.dies_after = worker, path, dies_after

    def configure_optimizers(self):
        sgd = torch.optim.SGD(self.parameters(), lr=1)
        self.wrapped = pt.Optimizer(sgd, self, self.worker, start="first")
        return self.wrapped

    def train_dataloader(self):
        return self.wrapped.steps(DataLoader(range(BATCHES), batch_size=1), accumulate=4)

    def training_step(self, _, index):
        return self.rows(torch.tensor([index])).sum()

    def on_train_batch_end(self, _, __, index):
        if index + 1 == self.dies_after:
            self.trainer.save_checkpoint(self.path)
            os._exit(0)


def script(job, path, dies_after):
    quiet = ["logger", "enable_checkpointing", "enable_progress_bar", "enable_model_summary"]
    length = {"max_steps": 3} if HAS_MAX_STEPS else {"max_epochs": 1}
    trainer = lightning.Trainer(accumulate_grad_batches=4, **length, **dict.fromkeys(quiet, False))
    try:
        with paceline.connect(job, name="w") as worker:
            model = pt.convert(Model(worker, path, dies_after))
            trainer.fit(model, ckpt_path=path if path.exists() else None)
    except paceline.StepDropped as error:
        print("StepDropped:", error)


def main(job, folder, _):
    for dies_after in [FIRST, None] if HAS_MAX_STEPS else [FIRST, 8, None]:
        forks.finish(forks.start(script, job, folder / "saved.ckpt", dies_after))
    due = range(FIRST, 12 if HAS_MAX_STEPS else BATCHES)
    rows = paceline.observe(job).read({"rows.weight": due})["rows.weight"][:, 0]
    untrained = [batch for batch, row in zip(due, rows, strict=True) if not row]
    print("batches after the first checkpoint that were never trained:", untrained)
    return bool(untrained)


verdict.conclude(verdict.on_cluster, main)
