"""All ranks leave an epoch's loop by break, and rank 0 validates. The job must not hang if the
others wait in dist.barrier(group) with a group from new_group(), as is usual for gloo beside NCCL.

The script has resume=False, which allows that break. The control uses the default group.
"""

import os

import torch

import paceline
import paceline.torch as pt

import forks
import verdict


def connect(job, rank=0, workers=1):
    model = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    worker, sgd = paceline.connect(job, f"rank {rank}"), torch.optim.SGD(model.parameters(), lr=1)
    return model, worker, pt.Optimizer(sgd, model, worker, rank=rank, workers=workers, resume=False)


def weight(job):
    with paceline.observe(job) as observer:
        return observer.read({"weight": None})["weight"].item()


def launch(job, rank, store, left, ended):
    dist = torch.distributed
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    dist.init_process_group("gloo", f"file://{store}", rank=rank, world_size=2)
    group = None if verdict.CONTROL else dist.new_group(backend="gloo")
    model, worker, optimizer = connect(job, rank, 2)
    for _ in optimizer.epochs("run", 2):
        for batch in optimizer.steps(range(100)):
            optimizer.backward(-model.weight.sum(), 1)
            optimizer.step()
            if batch == 4:
                break
        left.set()
        if rank == 0:
            print("validates", model.weight.item())
        dist.barrier(group)
    worker.close()
    ended.set()


def main():
    import tempfile

    left, ended, store = forks.mp.Event(), forks.mp.Event(), tempfile.mkdtemp() + "/store"
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2) as job:
        for rank in (0, 1):
            forks.start(launch, job, rank, store, left, ended)
        forks.wait(left)
        has_ended = ended.wait(45)
        print("ended:", has_ended, "with", weight(job))
    return not has_ended


verdict.conclude(main)
