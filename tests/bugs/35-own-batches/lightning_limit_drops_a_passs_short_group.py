"""Over a pass, Lightning's limit_train_batches=5 with accumulate_grad_batches=2 trains only four
batches in each epoch. The fifth has had its step(), and is dropped with no error.

With a limit below `accumulate`, as in a smoke test, nothing is trained at all. Over a sized loader
the short group is trained. The control has a limit of 6.
Kind: lost data (left out in silence)
Needs: plain use
Promise: docs/pytorch-models.md#lightning ("A short last group is scaled up"); docs/pytorch.md
Cause: torch/loop/source.py applies Plan.limit only to own batches (_own), so a pass's last batch is
  not `is_last`. Loops._require_not_cut_short excuses a pass, whose batches "would come again", but
  Lightning goes on to the next epoch's pass.
"""

import pytorch_lightning as lightning
import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict

LIMIT = 6 if verdict.CONTROL else 5


class Model(lightning.LightningModule):
    def __init__(self, worker):
        super().__init__()
        self.rows, self.worker = nn.Embedding(20, 1, _weight=torch.zeros(20, 1)), worker
        self.seen = []

    def configure_optimizers(self):
        self.wrapped = pt.Optimizer(torch.optim.SGD(self.parameters(), lr=1), self, self.worker)
        return self.wrapped

    def train_dataloader(self):
        shared = paceline.Pass(f"epoch {self.current_epoch}", 10, 1, fingerprint="ids")
        return self.wrapped.steps(shared, accumulate=2)

    def training_step(self, dataloader_iter):
        ids = torch.as_tensor(next(dataloader_iter)[0]) + 10 * self.current_epoch
        self.seen += ids.tolist()
        return self.rows(ids).sum()


def main(job, *_):
    trainer = lightning.Trainer(
        max_epochs=2,
        limit_train_batches=LIMIT,
        accumulate_grad_batches=2,
        reload_dataloaders_every_n_epochs=1,
        logger=False,
        enable_checkpointing=False,
        enable_progress_bar=False,
        enable_model_summary=False,
    )
    with paceline.connect(job) as worker:
        trainer.fit(model := pt.convert(Model(worker)))
    rows = paceline.observe(job).read({"rows.weight": model.seen})["rows.weight"][:, 0]
    lost = [item for item, row in zip(model.seen, rows, strict=True) if not row]
    print(f"Lightning has stepped on {model.seen}, and the job lacks {lost}")
    return bool(lost)


verdict.conclude(verdict.on_cluster, main)
