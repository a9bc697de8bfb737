"""A torch.distributed.checkpoint.async_save between two passes ends the script: the next loop is
refused for a collective that it did not run.

The save's own thread runs them, equally on all ranks, and nothing could hang. The control waits for
the save before the next loop.
Kind: crash
Needs: plain use
Promise: A1, A5 (docs/pytorch.md, Porting a script: only a collective in the loop is refused;
  "Reduce after the loop")
Cause: python/paceline/torch/loop/distributed.py:watch_collectives goes by each group's count of
  collectives, whichever thread has run them.
"""

import os
import time

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch import nn

import paceline
import paceline.torch as pt

import forks
import verdict


def script(job, folder, rank, ends):
    os.environ.update(GLOO_SOCKET_IFNAME="lo", WORLD_SIZE="2")
    dist.init_process_group("gloo", f"file://{folder}/store", world_size=2, rank=rank)
    saving = dist.new_group()
    model = pt.convert(nn.Sequential(nn.Embedding(200_000, 64), nn.Linear(64, 1)))
    optimizer = pt.Optimizer(
        torch.optim.SGD(model.parameters(), lr=0.01), model, paceline.connect(job), resume=False
    )
    try:
        for epoch in range(3):
            saved = dcp.async_save(
                model.state_dict(), checkpoint_id=f"{folder}/{epoch}", process_group=saving
            )
            if verdict.CONTROL:
                saved.result()
            for batch in optimizer.steps(
                paceline.Pass(f"epoch {epoch}", 2000, batch=10, fingerprint="day")
            ):
                model(torch.as_tensor(batch)).square().mean().backward()
                optimizer.step()
            saved.result()
    except ValueError as error:
        ends.put(f"rank {rank} is refused in epoch {epoch}: {str(error)[:60]}")
    else:
        ends.put("")
    time.sleep(60)


def main(folder):
    ends = forks.mp.Queue()
    with paceline.local_cluster(1, replicas=1, min_workers=2) as job:
        ranks = [forks.start(script, job, folder, rank, ends) for rank in range(2)]
        refusal = ends.get(timeout=60) or ends.get(timeout=30)
        for process in ranks:
            process.kill()
    print(refusal or "both ranks have finished")
    return refusal


verdict.conclude(verdict.in_folder, main)
