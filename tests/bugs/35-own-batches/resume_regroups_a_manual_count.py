"""Lightning has manual optimization, and steps on every 4th batch by a count of its own, which
begins with each loop. It resumes from a checkpoint after 5 of 13 batches, so 8 are left.
The script steps after 4 and 8. The job steps after 3, 7 and 8, and scales those short groups up,
with no error. In 0.8.0, the rest was trained as in Lightning alone.

The control's checkpoint is after 4 of 12 batches.
Kind: wrong answer, in silence
Needs: an ordinary fault (a kill)
Promise: CHANGELOG.md: "Groups of `accumulate=` begin with each loop"; 0.8.0's scripts keep working
Cause: torch/loop/lightning.py:Trainer.fit shortens the first group by `done % plan.accumulate`,
  which takes a manual script to go by batch_idx. Its step() in another batch is not refused.
"""
# Open: wrong answer.

import os

import pytorch_lightning as lightning
import torch
from torch import nn
from torch.utils.data import DataLoader

import paceline
import paceline.torch as pt

import forks
import verdict

FIRST = 4 if verdict.CONTROL else 5
BATCHES = FIRST + 8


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
    def __init__(self, worker, path, resumes):
        super().__init__()
        self.rows = nn.Embedding(BATCHES, 1, _weight=torch.zeros(BATCHES, 1))
        self.worker, self.path, self.resumes = worker, path, resumes
        self.automatic_optimization, self.count = False, 0

    def configure_optimizers(self):
        sgd = torch.optim.SGD(self.parameters(), lr=1)
        self.wrapped = pt.Optimizer(sgd, self, self.worker, start="first")
        return self.wrapped

    def train_dataloader(self):
        return self.wrapped.steps(Loader(range(BATCHES)), accumulate=4)

    def training_step(self, batch):
        self.manual_backward(-self.rows(batch).sum() / 4)
        self.count += 1
        if self.count % 4 == 0:
            self.optimizers().step()
            self.optimizers().zero_grad()

    def on_train_batch_end(self, _, __, index):
        if not self.resumes and index + 1 == FIRST:
            self.trainer.save_checkpoint(self.path)
            os._exit(0)


def script(job, path, resumes):
    quiet = ["logger", "enable_checkpointing", "enable_progress_bar", "enable_model_summary"]
    trainer = lightning.Trainer(max_epochs=1, **dict.fromkeys(quiet, False))
    with paceline.connect(job, name="w") as worker:
        trainer.fit(pt.convert(Model(worker, path, resumes)), ckpt_path=path if resumes else None)


def main(job, folder, _):
    for resumes in False, True:
        forks.finish(forks.start(script, job, folder / "saved.ckpt", resumes))
    rows = paceline.observe(job).read({"rows.weight": range(FIRST, BATCHES)})["rows.weight"][:, 0]
    print("what each later batch has added, which is 0.25 in Lightning alone:", rows.round(3))
    return any(abs(rows - 0.25) > 1e-4)


verdict.conclude(verdict.on_cluster, main)
