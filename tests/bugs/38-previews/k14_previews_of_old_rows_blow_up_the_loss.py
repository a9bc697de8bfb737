"""Four PyTorch workers with previews reach 100 times the loss, in waves, at a rate that is
calm in lockstep and with preview=False.

The model is a regression on 16 fields of 1,000 ids, so every row is "hot" by the manual. There is
no fault and no laggard. The rate is three quarters of the highest that one process can take. With
--control, preview=False. --lockstep, and --few-ids, in which every step has every row, pass too.
Kind: wrong answer
Needs: plain use (a high rate for the rows)
Promise: docs/modes.md: "the learning rate needs no change" between modes, and a preview shows "the
  hot rows as they will be once the wave has committed".
Cause: the previewed rows lack most of the last wave (see
  k14_hot_rows_of_a_preview_lack_the_wave.py), while
  src/client/tower_reads.cc:TowerReads::ServeWithPreview reports them as fresh ("Cold rows are
  older, but do no harm"), so nothing damps them. Each row's rate is small, but all fields' rows
  share one error, and that sum swings when it is corrected a clock late. That this also causes the
  bursts with 400 workers is a guess.
"""

import sys
import time

import torch

import paceline
import paceline.torch as pt

import forks
import verdict

WORKERS, FIELDS, IDS = 4, 16, 50 if "--few-ids" in sys.argv else 1000


class Model(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.rows = torch.nn.EmbeddingBag.from_pretrained(
            torch.zeros(FIELDS * IDS, 16), freeze=False, mode="sum"
        )
        self.bias = torch.nn.Parameter(torch.zeros(1))

    def forward(self, ids):
        return self.rows(ids)[:, 0] + self.bias


def train(job, rank, losses):
    truth = torch.randn(FIELDS * IDS, generator=torch.Generator().manual_seed(0)) / 4
    torch.manual_seed(rank)
    model = pt.convert(Model())
    sgd = torch.optim.SGD(
        [{"params": [model.rows.weight], "lr": 1.5 * IDS / FIELDS}, {"params": [model.bias]}],
        lr=0.01,
    )
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(
            sgd, model, worker, rank=rank, workers=WORKERS, preview=not verdict.CONTROL
        )
        for index in optimizer.steps(range(len(losses))):
            ids = torch.randint(IDS, (512, FIELDS)) + torch.arange(FIELDS) * IDS
            loss = torch.nn.functional.huber_loss(
                model(ids), truth[ids].sum(1) + torch.randn(512) / 2, delta=10
            )
            optimizer.backward(loss, len(ids))
            time.sleep(0.02)
            optimizer.step()
            if rank == 0:
                losses[index] = loss.item()


def main():
    losses = forks.mp.Array("d", 200)
    with paceline.local_cluster(
        1, min_workers=WORKERS, mode="lockstep" if "--lockstep" in sys.argv else "auto"
    ) as job:
        forks.finish(*[forks.start(train, job, rank, losses) for rank in range(WORKERS)])
    print(
        f"the highest loss after step 50 is {max(losses[50:]):.2f}. Every tenth:",
        *(f"{it:.2f}" for it in losses[::10]),
    )
    return max(losses[50:]) > 2 * losses[0]


verdict.conclude(main)
