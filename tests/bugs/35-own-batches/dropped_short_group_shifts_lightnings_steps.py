"""Lightning has accumulate_grad_batches=4 over 7 batches, and max_steps=4 (two epochs). The worker
is declared dead in the first epoch's short last group, whose 3 batches come again.

Lightning counts two steps for those, so max_steps ends the fit too early: the second epoch's last
three batches are never trained, with no error. With --last, the same drop in the second epoch ends
the fit in StepDropped. The control drops a whole group, which is made up for.
Kind: lost data (left out in silence), needless error
Needs: an ordinary fault (declared dead, here by `paceline evict`)
Promise: CHANGELOG.md ("Under Lightning, an epoch makes up for dropped steps")
Cause: torch/loop/lightning.py:Trainer._recount lengthens the epoch by the batches that come again,
  and takes ceil(again / k) off global_step. Lightning steps where `ready % k == 0`, so repeats that
  are no multiple of k shift its groups: here it steps at batch 8 and again at the last, batch 10.
"""
# Variants: --last

import subprocess
import sys

import pytorch_lightning as lightning
import torch
from torch import nn
from torch.utils.data import DataLoader

import paceline
import paceline.torch as pt

import verdict

BATCHES = 8 if verdict.CONTROL else 7
EVICTED_AT = int("--last" in sys.argv), BATCHES - 1


class Model(lightning.LightningModule):
    def __init__(self, worker, job):
        super().__init__()
        self.rows = nn.Embedding(2 * BATCHES, 1, _weight=torch.zeros(2 * BATCHES, 1))
        self.worker, self.job = worker, job

    def configure_optimizers(self):
        self.wrapped = pt.Optimizer(torch.optim.SGD(self.parameters(), lr=1), self, self.worker)
        return self.wrapped

    def train_dataloader(self):
        return self.wrapped.steps(DataLoader(range(BATCHES), batch_size=1), accumulate=4)

    def training_step(self, batch, index):
        loss = self.rows(batch + self.current_epoch * BATCHES).sum()
        if (self.current_epoch, index) == EVICTED_AT:
            subprocess.run(["paceline", "evict", "w", "--job", self.job], check=True)
        return loss


def main(job, *_):
    quiet = ["logger", "enable_checkpointing", "enable_progress_bar", "enable_model_summary"]
    trainer = lightning.Trainer(
        max_steps=4, accumulate_grad_batches=4, **dict.fromkeys(quiet, False)
    )
    try:
        with paceline.connect(job, name="w") as worker:
            trainer.fit(pt.convert(Model(worker, job)))
    except paceline.StepDropped as error:
        print("StepDropped:", error)
    rows = paceline.observe(job).read({"rows.weight": range(2 * BATCHES)})["rows.weight"][:, 0]
    untrained = (rows == 0).nonzero()[0].tolist()
    print(f"global_step is {trainer.global_step}. Batches that were never trained: {untrained}")
    return bool(untrained)


verdict.conclude(verdict.on_cluster, main)
