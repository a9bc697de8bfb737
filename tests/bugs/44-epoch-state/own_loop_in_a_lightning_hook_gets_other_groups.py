"""A LightningModule trains 4 replay batches in on_train_epoch_end, in a steps(accumulate=4) of its
own, after an epoch of 7 batches. The job takes two steps, of 1 and 3 batches, and not one of 4.

The short ones are scaled up, so the first batch weighs four times too much. There is no resume, and
no error.
The control's epoch has 8 batches.
Kind: wrong answer
Needs: plain use
Promise: docs/pytorch.md (one process's result, or a refusal); steps(): "every so many batches make
  one step"
Cause: torch/loop/lightning.py:Trainer.fit takes any loop that begins while trainer.training for the
  resumed epoch's. batch_progress.current.completed is still 7 there, so `missed` is 3.
"""

import pytorch_lightning as lightning
import torch
from torch import nn
from torch.utils.data import DataLoader

import paceline
import paceline.torch as pt

import verdict

BATCHES = 8 if verdict.CONTROL else 7


class Model(lightning.LightningModule):
    def __init__(self, worker):
        super().__init__()
        self.rows, self.worker = nn.Embedding(16, 1, _weight=torch.zeros(16, 1)), worker

    def configure_optimizers(self):
        self.wrapped = pt.Optimizer(torch.optim.SGD(self.parameters(), lr=1), self, self.worker)
        return self.wrapped

    def train_dataloader(self):
        return self.wrapped.steps(DataLoader(range(BATCHES), batch_size=1), accumulate=4)

    def training_step(self, batch, _):
        return -self.rows(batch).sum()

    def on_train_epoch_end(self):
        replay = DataLoader(range(8, 12), batch_size=1)
        for count, batch in enumerate(self.wrapped.steps(replay, accumulate=4), 1):
            (-self.rows(batch).sum() / 4).backward()
            if count % 4 == 0:
                self.wrapped.step()


def main(job, *_):
    quiet = ["logger", "enable_checkpointing", "enable_progress_bar", "enable_model_summary"]
    trainer = lightning.Trainer(
        max_epochs=1, accumulate_grad_batches=4, **dict.fromkeys(quiet, False)
    )
    with paceline.connect(job) as worker:
        trainer.fit(pt.convert(Model(worker)))
    rows = paceline.observe(job).read({"rows.weight": range(8, 12)})["rows.weight"][:, 0]
    print("the replayed rows, which PyTorch moves by 0.25 each:", rows.round(3).tolist())
    return bool((abs(rows - 0.25) > 1e-5).any())


verdict.conclude(verdict.on_cluster, main)
