"""Under Lightning with an ordinary DataLoader, each resume from an epoch's checkpoint leaves a
scheduler by step one step behind, for good.

Kind: wrong answer
Needs: plain use
Promise: A85 and A36 (docs/pytorch-models.md, Lightning: with ckpt_path=, "Schedulers by step or by
  epoch then go on rightly")
Cause: python/paceline/torch/loop/schedule.py:Schedule.close counts a loop's last step. Lightning
  stops after len() batches and saves while the loop is still open, so the saved scheduler lacks
  that step, and an unnamed schedule goes on from what is loaded.
"""

import logging
import warnings

import pytorch_lightning as light
import torch
from torch.utils.data import DataLoader

import paceline
import paceline.torch as pt

import verdict

warnings.simplefilter("ignore")
logging.disable(logging.WARNING)


class Module(light.LightningModule):
    def __init__(self, worker, rates):
        super().__init__()
        self.layer, self.worker, self.rates = torch.nn.Linear(1, 1), worker, rates

    def configure_optimizers(self):
        self.sgd = torch.optim.SGD(self.parameters(), lr=0.1)
        if self.worker:
            self.sgd = pt.Optimizer(self.sgd, self, self.worker, start="first")
        scheduler = torch.optim.lr_scheduler.ExponentialLR(self.sgd, 0.5)
        return [self.sgd], [{"scheduler": scheduler, "interval": "step"}]

    def train_dataloader(self):
        loader = DataLoader(torch.ones(6, 1), 2)
        return self.sgd.steps(loader) if self.worker else loader

    def training_step(self, batch):
        self.rates.append(round(self.sgd.param_groups[0]["lr"], 6))
        return self.layer(batch).square().mean()


def fit(job, folder, epochs, rates):
    worker = job and paceline.connect(job)
    quiet = dict.fromkeys(["logger", "enable_progress_bar", "enable_model_summary"], False)
    trainer = light.Trainer(max_epochs=epochs, accelerator="cpu", default_root_dir=folder, **quiet)
    saved = sorted(folder.glob("checkpoints/*.ckpt"))
    trainer.fit(Module(worker, rates), ckpt_path=saved[-1] if saved else None)
    if worker:
        worker.close()


def main(job, folder, control):
    alone, ours = [], []
    for epochs in [3] if control else [1, 2, 3]:
        fit(None, folder / "alone", epochs, alone)
        fit(job, folder / "ours", epochs, ours)
    print(f"rates alone:    {alone}\nrates on a job: {ours}")
    return ours != alone


verdict.conclude(verdict.on_cluster, main)
