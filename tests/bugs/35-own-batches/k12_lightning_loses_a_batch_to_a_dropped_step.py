"""Under Lightning, a dropped step's repeat would count in place of the epoch's last batch. So
`fit()` must raise, and not return as usual without that batch.

The worker is declared dead once, by `paceline evict`. With --control no step is dropped.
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
    trainer = lightning.Trainer(max_epochs=1, accelerator="cpu", default_root_dir=scratch, **quiet)
    try:
        trainer.fit(module)
    except paceline.StepDropped as error:
        print("raised:", error)
        return control
    seen = module.state_dict()["seen"].tolist()
    print("fit() has returned, and each batch was trained so often:", seen)
    return seen != [1] * 8


verdict.conclude(verdict.on_cluster, main)
