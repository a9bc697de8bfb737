"""An epoch trains its shards two at a time, as a ConcatDataset, with a named edit after each loop.
A restart has the shards in another order. It passes over a loop with other shards, which are never
trained. --stack gives a StackDataset, and --series a pandas Series.

With --control the shards are joined into one TensorDataset.
Kind: lost data, in silence. 0.8.0 trains every item.
Promise: docs/pytorch.md: a restart knows "a DataLoader with one of PyTorch's samplers by a digest
  of
  its rows", and takes only "a data set of your own class to be the same". "Other data is trained".
Cause: digests._of_data gives 0 for PyTorch's ConcatDataset and StackDataset, and for pandas.
"""

# Variants: --stack --series
import os
import signal
import sys

import pandas as pd
import torch
from torch.utils.data import ConcatDataset, DataLoader, StackDataset, TensorDataset

import paceline
import paceline.torch as pt

import forks
import verdict


def batches_of(shards):
    if verdict.CONTROL:
        return DataLoader(TensorDataset(torch.cat(shards)), 2)
    if "--stack" in sys.argv:
        return DataLoader(StackDataset(torch.cat(shards)), 2)
    if "--series" in sys.argv:
        return pd.Series([(it.tolist(),) for it in shards])
    return DataLoader(ConcatDataset(map(TensorDataset, shards)), 2)


def launch(job, dies):
    shards = torch.arange(8).split(2)[:: 1 if dies else -1]  # As by an unseeded shuffle.
    model = torch.nn.ParameterDict({"seen": torch.zeros(8)})
    with paceline.connect(job, "trainer") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for _ in optimizer.epochs("run", 1):
            for at in 0, 2:
                for (items,) in optimizer.steps(batches_of(shards[at : at + 2])):
                    (-model["seen"][items].sum()).backward()
                    optimizer.step()
                with optimizer.editing(f"clamp {at}"):
                    model["seen"].data.clamp_(max=0.5)
                if dies:
                    os.kill(os.getpid(), signal.SIGKILL)


def main():
    with paceline.local_cluster(1, replicas=1, mode="lockstep") as job:
        forks.start(launch, job, True).join()
        forks.finish(forks.start(launch, job, False))
        seen = paceline.observe(job).read({"seen": None})["seen"]
    print("never trained:", (seen == 0).nonzero()[0].tolist())
    return not seen.all()


verdict.conclude(main)
