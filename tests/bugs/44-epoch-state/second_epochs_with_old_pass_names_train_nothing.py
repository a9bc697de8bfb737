"""A second epochs(), for fine-tuning or for the next day, calls the same train_one_epoch(epoch),
whose passes are named by the epoch's number. It trains nothing, and its epochs count as finished.

There is no error and no line on standard error, though the job has recorded that each pass ended in
other epochs. The same mistake within one epochs() is refused, and over files it is logged. Once
the names are mended, the script still trains nothing, since those epochs are finished.
With --next-day the second epochs() is another launch's. The control names the passes apart.
Kind: lost data (left out in silence)
Needs: plain use
Promise: docs/pytorch.md: a script gets one process's result, or an error that says what to write
"""
# Variants: --next-day

import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
import verdict


def script(job, folder, phases, apart):
    model = pt.convert(nn.Sequential(nn.Embedding(8, 1, _weight=torch.zeros(8, 1))))
    try:
        with paceline.connect(job) as worker:
            optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
            for phase in phases:
                for epoch in optimizer.epochs(phase, 2):
                    name = f"{phase} {epoch}" if apart else f"epoch {epoch}"
                    for batch in optimizer.steps(paceline.Pass(name, 8, 2, fingerprint="clicks")):
                        (-model(torch.as_tensor(batch))).sum().backward()
                        optimizer.step()
    except paceline.InvalidArgument as error:
        print("refused:", error)


def main(job, folder, control):
    phases = ["pretraining", "fine-tuning"]
    for some in [phases[:1], phases[1:]] if "--next-day" in sys.argv else [phases]:
        forks.finish(forks.start(script, job, folder, some, control))
    mended = forks.start(script, job, folder, phases, True)  # As after a refusal.
    forks.finish(mended)
    times = paceline.observe(job).read({"0.weight": range(8)})["0.weight"][:, 0].tolist()
    print(f"the rows were trained {times} times in 4 epochs")
    return times != [4] * 8


verdict.conclude(verdict.on_cluster, main)
