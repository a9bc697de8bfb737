"""With `clip_norm=1`, one outlier still throws the weights that all workers compute on, and so
spoils the saved BatchNorm statistics.

Four workers fit a regression under the default mode. One label near the end is a million. The
step's clip holds for the committed weights, but the preview shows it unclipped, so ordinary batches
get a burst of loss, and the model that is saved scores badly. With --control, preview=False.
Kind: wrong answer
Needs: plain use (the default of 2 to 64 workers; the outlier is what clipping is for)
Promise: A17 (docs/pytorch.md, rule 2): `clip_norm` acts on the whole step; docs/modes.md
  (Previews): weights "as they will be once the wave has committed"; A88 (docs/pytorch-models.md,
  Speed): a preview "never leaves the step". docs/tables.md says only that it "takes n from the last
  committed clock".
Cause: src/core/protocol/replica/previewer.cc:Previewer::WeighWaves clips by NormOfClock(past).
  Buffers that are computed on the preview are then pushed for good.
"""

import time

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
import verdict

WORKERS, STEPS, OUTLIER_AT = 4, 120, 100


def make():
    return nn.Sequential(nn.Linear(4, 8), nn.BatchNorm1d(8), nn.Linear(8, 1))


def train(job, rank, worst):
    torch.manual_seed(rank)
    model = make()
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(
            torch.optim.SGD(model.parameters(), lr=0.05),
            model,
            worker,
            rank=rank,
            workers=WORKERS,
            clip_norm=1,
            preview=not verdict.CONTROL,
        )
        for index in optimizer.steps(range(STEPS)):
            x = torch.randn(256, 4)
            y, is_outlier = x.sum(1), (rank, index) == (0, OUTLIER_AT)
            y[0] += 1e6 * is_outlier
            loss = (model(x)[:, 0] - y).square().mean()
            if index > 80 and not is_outlier:
                worst[rank] = max(worst[rank], loss.item())
            optimizer.backward(loss, len(x))
            time.sleep(0.03)
            optimizer.step()


def attempt():
    worst, model, x = forks.mp.Array("d", WORKERS), make(), torch.randn(1000, 4)
    with paceline.local_cluster(1, min_workers=WORKERS) as job:
        forks.finish(*[forks.start(train, job, rank, worst) for rank in range(WORKERS)])
        paceline.export(f"{job}/model.safetensors", job)
        pt.load(model, f"{job}/model.safetensors")
    saved = (model.eval()(x)[:, 0] - x.sum(1)).square().mean().item()
    print(
        f"worst loss of an ordinary batch: {max(worst):.3g}; the export's loss: {saved:.3g}, and "
        f"running_var {model[1].running_var.max():.3g}"
    )
    return max(worst) > 10 or saved > 1


verdict.conclude(lambda: attempt() or attempt())  # The outlier's wave may get no preview.
