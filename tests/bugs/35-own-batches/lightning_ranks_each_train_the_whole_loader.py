"""Two Lightning ranks under torchrun, each with one device as the manual says, give steps() a plain
DataLoader. Each would train every example, so they must be refused.

A one-device Trainer never calls init_process_group, so only $RANK and $WORLD_SIZE tell the adapter
of the ranks. The control calls it.
Kind: wrong answer (each row is trained once for each rank)
Needs: plain use
Promise: CHANGELOG.md ("under Lightning with several ranks, a loader in steps() with a default
  sampler" is refused); docs/pytorch-models.md#lightning
"""

import os

import pytorch_lightning as lightning
import torch
import torch.distributed as dist
from torch import nn
from torch.utils.data import DataLoader

import paceline
import paceline.torch as pt

import forks
import verdict


class Model(lightning.LightningModule):
    def __init__(self, worker):
        super().__init__()
        self.rows, self.worker = nn.Embedding(8, 1, _weight=torch.zeros(8, 1)), worker

    def configure_optimizers(self):
        sgd = torch.optim.SGD(self.parameters(), lr=1)
        self.wrapped = pt.Optimizer(sgd, self, self.worker, reduction="sum")
        return self.wrapped

    def train_dataloader(self):
        return self.wrapped.steps(DataLoader(range(8), batch_size=2, shuffle=True))

    def training_step(self, batch, _):
        return -self.rows(batch).sum()


def script(job, folder, rank):
    os.environ.update(RANK=str(rank), LOCAL_RANK=str(rank), WORLD_SIZE="2", GLOO_SOCKET_IFNAME="lo")
    if verdict.CONTROL:
        dist.init_process_group("gloo", f"file://{folder}/store", world_size=2, rank=rank)
    quiet = {"enable_progress_bar": False, "enable_model_summary": False, "logger": False}
    trainer = lightning.Trainer(max_epochs=1, devices=1, enable_checkpointing=False, **quiet)
    try:
        with paceline.connect(job) as worker:
            trainer.fit(pt.convert(Model(worker)))
    except paceline.InvalidArgument as error:
        print("refused:", error)
        verdict.need("DistributedSampler" in str(error), error)


def main(folder):
    with paceline.local_cluster(1, replicas=1, min_workers=2, mode="lockstep") as job:
        forks.finish(*[forks.start(script, job, folder, rank) for rank in range(2)])
        times = paceline.observe(job).read({"rows.weight": range(8)})["rows.weight"][:, 0]
    print(f"in one epoch, the rows were trained {times.tolist()} times")
    return bool(times.any())


verdict.conclude(verdict.in_folder, main)
