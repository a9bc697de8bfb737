"""When all ranks stop epochs() and break, the next named edit must wait for rank 0.

Each epoch, rank 0 saves best.pt, which takes a second. All ranks stop once the loss meets a target,
and then load best.pt in an edit. Without the wait, rank 1 would load the epoch before's file. The
control runs the same epochs with no break.
"""

import tempfile
import time

import torch
from own_rows import Rows

import paceline
import paceline.torch as pt

import forks
import verdict


def work(job, rank, path):
    model = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    with paceline.connect(job, f"w{rank}") as worker:
        optimizer = pt.Optimizer(
            torch.optim.SGD(model.parameters(), lr=1),
            model,
            worker,
            rank=rank,
            workers=2,
            run="day",
        )
        for _ in optimizer.epochs("run", 3 if verdict.CONTROL else 10):
            for _ in optimizer.steps(Rows(range(10))):
                optimizer.backward(-model.weight.sum(), 1)  # The weight counts the steps.
                optimizer.step()
            if rank == 0:
                time.sleep(1)
                torch.save(model.state_dict(), path)
            if model.weight.item() >= 30 and not verdict.CONTROL:
                optimizer.stop_job()
                break
        with optimizer.editing("load the best"):
            model.load_state_dict(torch.load(path))


def main():
    path = tempfile.mkdtemp() + "/best.pt"
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2) as job:
        forks.finish(*[forks.start(work, job, rank, path) for rank in (0, 1)])
        with paceline.observe(job) as observer:
            got = observer.read({"weight": None})["weight"].item()
    print(f"best.pt has {torch.load(path)['weight'].item()}, and the job {got}")
    return got != 30


verdict.conclude(main)
