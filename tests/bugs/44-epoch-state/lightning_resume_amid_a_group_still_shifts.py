"""Lightning has manual optimization, with steps(accumulate=4) and a step() on every
4th batch. It resumes from a checkpoint after batch 5, saves again right after its next step(), dies
and resumes. The job lacks that step's batches, and nothing says so.

With --dropped, optimization is automatic, and the resume's first, short, step is dropped.
The control's first checkpoint is after batch 4.
Kind: lost data (left out in silence)
Needs: two kills
Promise: docs/pytorch-models.md#lightning ("A resume raises RolledBack if it would skip batches that
  the job lacks"); CHANGELOG.md ("A resumed epoch keeps Lightning's groups")
Cause: torch/loop/lightning.py:Trainer.fit has `missed = done % wanted`, and `wanted` is 1 under
  manual optimization, where the groups are plan.accumulate. With --dropped, _recount adds three
  batches to Lightning's count, which shifts its groups for the rest of the epoch.
"""
# Variants: --dropped

import os
import subprocess
import sys

import pytorch_lightning as lightning
import torch
from torch import nn
from torch.utils.data import DataLoader

import paceline
import paceline.torch as pt

import forks
import verdict

BATCHES, FIRST = 32, 4 if verdict.CONTROL else 5
IS_DROPPED = "--dropped" in sys.argv


class Loader(DataLoader):
    """It goes on where its checkpoint was."""

    place = 0

    def __iter__(self):
        while self.place < BATCHES:
            self.place += 1
            yield torch.tensor([self.place - 1])

    def state_dict(self):
        return {"place": self.place}

    def load_state_dict(self, state):
        self.place = state["place"]


class Model(lightning.LightningModule):
    def __init__(self, worker, path, launch):
        super().__init__()
        self.rows = nn.Embedding(BATCHES, 1, _weight=torch.zeros(BATCHES, 1))
        self.worker, self.path, self.launch = worker, path, launch
        self.automatic_optimization = IS_DROPPED

    def configure_optimizers(self):
        sgd = torch.optim.SGD(self.parameters(), lr=1)
        self.wrapped = pt.Optimizer(sgd, self, self.worker, start="first")
        return self.wrapped

    def train_dataloader(self):
        return self.wrapped.steps(Loader(range(BATCHES)), accumulate=4)

    def training_step(self, batch, index):
        loss, self.steps_before = self.rows(batch).sum(), self.global_step
        if IS_DROPPED:
            if index == 7 and self.launch == 1:
                subprocess.run(["paceline", "evict", "w", "--job", self.worker.job], check=True)
            return loss
        self.manual_backward(loss / 4)
        if (index + 1) % 4 == 0:
            self.optimizers().step()
        return None

    def on_train_batch_end(self, _, __, index):
        has_stepped = self.global_step > self.steps_before
        if [index + 1 == FIRST, index + 1 >= 28 and has_stepped, False][self.launch]:
            self.trainer.save_checkpoint(self.path)
            os._exit(0)


def script(job, path, launch):
    quiet = ["logger", "enable_checkpointing", "enable_progress_bar", "enable_model_summary"]
    trainer = lightning.Trainer(
        max_epochs=1, accumulate_grad_batches=4 if IS_DROPPED else 1, **dict.fromkeys(quiet, False)
    )
    try:
        with paceline.connect(job, name="w") as worker:
            trainer.fit(pt.convert(Model(worker, path, launch)), ckpt_path=path if launch else None)
    except paceline.Error as error:
        print(f"{type(error).__name__}: {error}")


def main(job, folder, _):
    for launch in range(3):
        forks.finish(forks.start(script, job, folder / "saved.ckpt", launch))
    due = range(FIRST, BATCHES)
    rows = paceline.observe(job).read({"rows.weight": due})["rows.weight"][:, 0]
    untrained = [batch for batch, row in zip(due, rows, strict=True) if not row]
    print("batches after the first checkpoint that were never trained:", untrained)
    return bool(untrained)


verdict.conclude(verdict.on_cluster, main)
