"""Under Lightning with a loader that has a length, one dropped step leaves the epoch's last batch
untrained, and `fit()` returns as usual.

The error comes only at close(), after the script has saved its model, and nothing trains the batch.
With --control no step is dropped.
Kind: lost data
Needs: ordinary fault (the worker is once declared dead; here by `paceline evict`)
Promise: A1 (docs/pytorch.md, first lines), L40: every batch whose step was dropped comes again.
  docs/pytorch-models.md (Lightning) states the limit.
Cause: Lightning stops after len(loop) batches, and the repeated one counts among them
  (python/paceline/torch/loop). From the documents.
"""

import subprocess

import pytorch_lightning as lightning
import torch

import paceline
import paceline.torch as pt

import verdict


def main(job, scratch, control):
    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.seen = torch.nn.Parameter(torch.zeros(8))

        def configure_optimizers(self):
            return optimizer

        def train_dataloader(self):
            return optimizer.steps(torch.utils.data.DataLoader(range(8)))

        def training_step(self, batch, index):
            loss = -self.seen[batch].sum()
            if index == 2 and not control:
                subprocess.run(["paceline", "evict", "trainer", "--job", job], check=True)
            return loss

    module, worker = Module(), paceline.connect(job, "trainer")
    optimizer = pt.Optimizer(torch.optim.SGD(module.parameters(), lr=1), module, worker)
    quiet = {
        "logger": False,
        "enable_checkpointing": False,
        "enable_progress_bar": False,
        "enable_model_summary": False,
    }
    lightning.Trainer(max_epochs=1, accelerator="cpu", default_root_dir=scratch, **quiet).fit(
        module
    )
    seen = module.state_dict()["seen"].tolist()
    print("fit() has returned, and each batch was trained so often:", seen)
    return seen != [1] * 8


verdict.conclude(verdict.on_cluster, main)
