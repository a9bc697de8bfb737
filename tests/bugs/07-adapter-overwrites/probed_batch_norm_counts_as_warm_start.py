"""Workers without ranks each call their fresh model once on a batch of their own, to check shapes,
before making the optimizer. That moves BatchNorm's statistics, and the second worker is refused
for bringing "starting weights". With --control they do not call it.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import conclude, on_cluster


def join(worker, seed, control):
    torch.manual_seed(seed)
    model = nn.Sequential(nn.Linear(13, 256), nn.BatchNorm1d(256), nn.Linear(256, 1))
    if not control:
        model(torch.randn(64, 13).mul(1.5).exp())  # Counts, as in click logs.
    return pt.Optimizer(torch.optim.SGD(model.parameters(), 0.1), model, worker)


def main(job, scratch, control):
    workers, optimizers = [paceline.connect(job) for _ in range(6)], []
    for seed, worker in enumerate(workers):
        try:
            optimizers.append(join(worker, seed, control))
        except paceline.InvalidArgument as error:
            print(f"worker {seed} is refused: {error}")
    return len(optimizers) < len(workers)


if __name__ == "__main__":
    conclude(on_cluster, main)
