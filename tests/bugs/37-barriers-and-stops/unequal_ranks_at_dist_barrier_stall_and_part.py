"""In lockstep, ranks have 3 and 4 batches of their own, and meet in dist.barrier() after each loop.
Rank 0 then takes a moment, as to save the model. Rank 1 must not train the next loop alone.

The control puts the loops in epochs().
"""

import os
import time

import torch
import torch.distributed as dist

import paceline
import paceline.torch as pt

import forks
import verdict

RIGHT = 2 * (3 * 1.5 + 2)  # Each loop has three joined steps, and one of rank 1's.


def script(job, folder, rank):
    os.environ.update(GLOO_SOCKET_IFNAME="lo", WORLD_SIZE="2")
    dist.init_process_group("gloo", f"file://{folder}/store", world_size=2, rank=rank)
    model = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(
            torch.optim.SGD(model.parameters(), lr=1), model, worker, resume=not verdict.CONTROL
        )
        for _ in optimizer.epochs("day", 2) if verdict.CONTROL else range(2):
            began = time.monotonic()
            for _ in optimizer.steps(range(3 + rank)):
                optimizer.backward((-(1 + rank) * model.weight).sum(), 1)
                optimizer.step()
            dist.barrier()
            if rank == 0:
                print(f"the loop and its barrier took {time.monotonic() - began:.1f} s", flush=True)
                torch.save(model.state_dict(), f"{folder}/model.pt")
                time.sleep(1)


def main(folder):
    with paceline.local_cluster(1, replicas=1, min_workers=2, mode="lockstep") as job:
        forks.finish(*[forks.start(script, job, folder, rank) for rank in range(2)])
    weight = torch.load(f"{folder}/model.pt")["weight"].item()
    print(f"the weight is {weight}, and one process has {RIGHT}")
    return weight != RIGHT


verdict.conclude(verdict.in_folder, main)
