"""stop_job() cuts a pass short, and Lightning saves that epoch as finished. A resume with
ckpt_path=, as the manual advises, never trains the rest of that pass, and nothing says so.

With --cleared the checkpoint is saved after clear_stop().
In the control the script starts again with no checkpoint, and trains each item once.
Kind: lost data
Needs: plain use
Promise: A1; docs/pytorch-models.md: "A resume raises RolledBack if it would skip batches that the
  job lacks". docs/pytorch.md, of a stopped loop: "a restart trains the rest"
Cause: python/paceline/torch/state/course.py:Course.end_loop tells Resume only of finished passes,
  so the checkpoint does not name the stopped one that Lightning has gone past.
"""

# Variants: --cleared

import sys

import pytorch_lightning as lightning
import torch

import paceline
import paceline.torch as pt

import verdict

EPOCHS, ITEMS = 4, 4


class Module(lightning.LightningModule):
    def __init__(self, worker, stops):
        super().__init__()
        self.worker, self.seen = worker, torch.nn.Parameter(torch.zeros(EPOCHS, ITEMS))
        self.stops = stops

    def configure_optimizers(self):
        sgd = torch.optim.SGD(self.parameters(), lr=1)
        self.optimizer = pt.Optimizer(sgd, self, self.worker, start="zeros")
        return self.optimizer

    def train_dataloader(self):
        shared = paceline.Pass(f"epoch {self.current_epoch}", ITEMS, 1, fingerprint="data")
        return self.optimizer.steps(shared)

    def training_step(self, dataloader_iter):
        items = next(dataloader_iter)[0]
        if self.stops and self.global_step == ITEMS + 1:
            self.optimizer.stop_job("phase")
        return -self.seen[self.current_epoch, items].sum()


def launch(job, folder, stops):
    quiet = dict.fromkeys(["logger", "enable_progress_bar", "enable_model_summary"], False)
    trainer = lightning.Trainer(
        max_epochs=EPOCHS,
        accelerator="cpu",
        reload_dataloaders_every_n_epochs=1,
        callbacks=[lightning.callbacks.ModelCheckpoint(folder)],
        **quiet,
    )
    with paceline.connect(job) as worker:
        trainer.fit(Module(worker, stops), ckpt_path=max(folder.glob("*.ckpt"), default=None))
        if stops and "--cleared" in sys.argv:
            worker.clear_stop()
            trainer.save_checkpoint(folder / "last.ckpt")


def main(job, scratch, control):
    launch(job, scratch, stops=True)
    try:
        launch(job, scratch / "empty" if control else scratch, stops=False)
    except (paceline.InvalidArgument, paceline.RolledBack) as error:
        print("refused:", error)
        return control
    seen = paceline.observe(job).read({"seen": None})["seen"].reshape(EPOCHS, ITEMS)
    print("each epoch's items were trained so often:", seen.tolist())
    return (seen != 1).any()


verdict.conclude(verdict.on_patient_cluster, main)
