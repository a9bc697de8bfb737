"""Under Lightning, a step is dropped and made up for. Later in that epoch Lightning saves a
checkpoint, and the worker is killed. The resumed epoch ends one batch early, with no error.

The loader is resumable, as Lightning asks for such checkpoints, and the kill comes when all steps
are saved. So the batch is never trained. (If another epoch follows, a loader that goes on where it
was gives it only that batch, and the rest of that epoch is lost.) With --control no step is
dropped.
Kind: lost data
Needs: ordinary faults (once declared dead, here by `paceline evict`, and a later kill)
Promise: A1, A85; CHANGELOG 0.9.0: "Under Lightning, an epoch makes up for dropped steps"
Cause: python/paceline/torch/loop/lightning.py:_recount leaves the repeats in Lightning's
  batch_progress until the epoch's end, and keeps `_added` and the longer epoch only in memory. The
  checkpoint has the raised count, and the resumed epoch its usual length.
"""

import os
import signal
import subprocess

import pytorch_lightning as lightning
import torch

import paceline
import paceline.torch as pt

import forks
import verdict

BATCHES = 10


class Loader:
    at = 0

    def __len__(self):
        return BATCHES

    def __iter__(self):
        while self.at < BATCHES:
            self.at += 1
            yield self.at - 1

    def state_dict(self):
        return {"at": self.at}

    def load_state_dict(self, state):
        self.at = state["at"]


def launch(job, scratch, evict_at, kill_at):
    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.seen = torch.nn.Parameter(torch.zeros(BATCHES))

        def configure_optimizers(self):
            sgd = torch.optim.SGD(self.parameters(), lr=1)
            self.optimizer = pt.Optimizer(sgd, self, worker, start="zeros")
            return self.optimizer

        def train_dataloader(self):
            return self.optimizer.steps(Loader())

        def training_step(self, batch, index):
            loss = -self.seen[batch]
            if index == evict_at:
                subprocess.run(["paceline", "evict", "trainer", "--job", job], check=True)
            if batch == kill_at:
                self.optimizer.ticket.wait()
                os.kill(os.getpid(), signal.SIGKILL)
            return loss

    quiet = dict.fromkeys(["logger", "enable_progress_bar", "enable_model_summary"], False)
    saving = lightning.callbacks.ModelCheckpoint(scratch, every_n_train_steps=6)
    trainer = lightning.Trainer(max_epochs=1, accelerator="cpu", callbacks=[saving], **quiet)
    with paceline.connect(job, "trainer") as worker:
        trainer.fit(Module(), ckpt_path=next(scratch.glob("*.ckpt"), None))


def main(job, scratch, control):
    first = forks.start(launch, job, scratch, None if control else 1, 6)
    first.join(100)
    verdict.need(first.exitcode == -signal.SIGKILL, "the first launch is killed")
    forks.finish(forks.start(launch, job, scratch, None, None))
    seen = paceline.observe(job).read({"seen": None})["seen"].tolist()
    print("each batch was trained so often:", seen)
    return seen != [1] * BATCHES


verdict.conclude(verdict.on_patient_cluster, main)
