"""Lightning has accumulate_grad_batches=4 over 9 batches, max_steps=6 (two epochs), and a
training_step that takes `dataloader_iter`. The first epoch's second group is dropped, and comes
again. Lightning counts 4 steps for that epoch, so the fit ends early: the last batch is never
trained, with no error.

The control's training_step takes a batch.
Kind: lost data (left out in silence)
Needs: an ordinary fault (declared dead, here by `paceline evict`)
Promise: CHANGELOG.md ("Under Lightning, an epoch makes up for dropped steps")
Cause: probably this. With `dataloader_iter`, Lightning has decided to step on the epoch's last
  batch before next() runs torch/loop/lightning.py:Trainer._recount, which hands out a group's first
  batch in its place. That call counts in global_step. It needs a last group of one batch.
"""
# Open: lost data.

import subprocess
import time

import pytorch_lightning as lightning
import torch
from torch import nn
from torch.utils.data import DataLoader

import paceline
import paceline.torch as pt

import verdict

BATCHES = 9


class Model(lightning.LightningModule):
    def __init__(self, worker):
        super().__init__()
        self.rows = nn.Embedding(2 * BATCHES, 1, _weight=torch.zeros(2 * BATCHES, 1))
        self.worker, self.was_evicted = worker, False

    def configure_optimizers(self):
        self.wrapped = pt.Optimizer(torch.optim.SGD(self.parameters(), lr=1), self, self.worker)
        return self.wrapped

    def train_dataloader(self):
        return self.wrapped.steps(DataLoader(range(BATCHES)), accumulate=4)

    def training_step(self, batch):
        loss = self.rows(batch + self.current_epoch * BATCHES).sum()
        if batch.item() == 7 and not self.was_evicted:
            self.was_evicted = True
            time.sleep(0.5)  # The first group is saved.
            subprocess.run(["paceline", "evict", "w", "--job", self.worker.job], check=True)
            time.sleep(1)  # The worker has heard.
        return loss


class Drawing(Model):
    def training_step(self, dataloader_iter):
        return super().training_step(next(dataloader_iter)[0])


def main(job, _, control):
    quiet = ["logger", "enable_checkpointing", "enable_progress_bar", "enable_model_summary"]
    trainer = lightning.Trainer(
        max_steps=6, accumulate_grad_batches=4, **dict.fromkeys(quiet, False)
    )
    with paceline.connect(job, name="w") as worker:
        trainer.fit(pt.convert((Model if control else Drawing)(worker)))
    rows = paceline.observe(job).read({"rows.weight": range(2 * BATCHES)})["rows.weight"][:, 0]
    untrained = (rows == 0).nonzero()[0].tolist()
    print(f"global_step is {trainer.global_step}. Batches that were never trained: {untrained}")
    return bool(untrained)


verdict.conclude(verdict.on_cluster, main)
