"""A Lightning script over passes resumes with ckpt_path=, as the manual advises. If the job has
been rolled back meanwhile, the epochs that were undone are never trained again, and nothing says
so.

The job's checkpoint is from the end of epoch 0, and Lightning's from the end of epoch 2. The
resumed fit() trains only epoch 3, and it and close() return as usual. A refusal would do too. With
--control there is no rollback.
Kind: lost data
Needs: ordinary fault (a rollback, or a restore of the job from its latest checkpoint)
Promise: A1 ("through kills, late workers and rollbacks"), A55 (docs/pytorch.md: "Start the script
  again, and it goes on at the checkpoint"), A85
Cause: python/paceline/torch/loop/remote_state.py:_require_state_of refuses only a state that is
  older than this process's steps, not one whose steps the job no longer has. Nothing in
  loop/lightning.py compares Lightning's epoch with the job's passes.
"""

import pytorch_lightning as lightning
import torch

import paceline
import paceline.torch as pt

import verdict

EPOCHS, ITEMS = 4, 4


class Module(lightning.LightningModule):
    def __init__(self, worker):
        super().__init__()
        self.worker, self.seen = worker, torch.nn.Parameter(torch.zeros(EPOCHS, ITEMS))

    def configure_optimizers(self):
        sgd = torch.optim.SGD(self.parameters(), lr=1)
        self.optimizer = pt.Optimizer(sgd, self, self.worker, start="zeros")
        return self.optimizer

    def train_dataloader(self):
        shared = paceline.Pass(f"epoch {self.current_epoch}", ITEMS, 1, fingerprint="data")
        return self.optimizer.steps(shared)

    def training_step(self, dataloader_iter):
        items = next(dataloader_iter)[0]
        return -self.seen[self.current_epoch, items].sum()


def launch(job, folder, epochs):
    quiet = dict.fromkeys(["logger", "enable_progress_bar", "enable_model_summary"], False)
    trainer = lightning.Trainer(
        max_epochs=epochs,
        accelerator="cpu",
        reload_dataloaders_every_n_epochs=1,
        callbacks=[lightning.callbacks.ModelCheckpoint(folder)],
        **quiet,
    )
    with paceline.connect(job) as worker:
        trainer.fit(Module(worker), ckpt_path=max(folder.glob("*.ckpt"), default=None))


def main(job, scratch, control):
    launch(job, scratch, 1)
    paceline.checkpoint(scratch / "saved", job)
    launch(job, scratch, 3)
    if not control:
        paceline.restore(scratch / "saved", job, replace=True)
    try:
        launch(job, scratch, EPOCHS)
    except (paceline.InvalidArgument, paceline.RolledBack) as error:
        print("refused:", error)
        return control
    seen = paceline.observe(job).read({"seen": None})["seen"].reshape(EPOCHS, ITEMS)
    print("each epoch's items were trained so often:", seen.tolist())
    return (seen != 1).any()


verdict.conclude(verdict.on_patient_cluster, main)
