"""In epochs(), one rank leaves its loop over own batches early and goes to dist.barrier(). The
other must not wait for it for ever.

The script has resume=False, which allows that break. With --edit, rank 1 alone makes an edit before
that barrier instead, which may be refused. With --control both ranks do the same.
"""
# Variants: --edit

import os
import sys
import tempfile

import torch
import torch.distributed as dist

import paceline
import paceline.torch as pt

import forks
import verdict

PATIENCE, BREAK = 45, "--edit" not in sys.argv


def train(job, rank, store, trained):
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    dist.init_process_group("gloo", init_method=f"file://{store}", rank=rank, world_size=2)
    model = torch.nn.Linear(1, 1, bias=False)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(
            torch.optim.SGD(model.parameters(), lr=1), model, worker, resume=False
        )
        for _ in optimizer.epochs("run", 1):
            for at, _ in enumerate(
                optimizer.steps(range(10) if BREAK else paceline.Pass("day", 10, batch=1))
            ):
                optimizer.backward(model.weight.sum(), 1)
                optimizer.step()
                trained.set()
                if BREAK and at == 5 and (rank == 0 or verdict.CONTROL):
                    break
            if not BREAK and (rank == 1 or verdict.CONTROL):
                with optimizer.editing("decay"):
                    model.weight.data.mul_(0.5)
            dist.barrier()


def main():
    trained, store = forks.mp.Event(), tempfile.mkdtemp() + "/store"
    with paceline.local_cluster(1, replicas=1, min_workers=2) as job:
        ranks = [forks.start(train, job, rank, store, trained) for rank in (0, 1)]
        forks.wait(trained)
        ranks[0].join(PATIENCE)
        codes = [it.exitcode for it in ranks]
        print(f"exit codes up to {PATIENCE} s after the loop: {codes}")
        for rank in ranks:
            rank.kill()
    return codes == [None, None] or (BREAK and codes[0] != 0)


verdict.conclude(main)
