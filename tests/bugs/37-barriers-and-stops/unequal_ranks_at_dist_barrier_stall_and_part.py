"""In lockstep, ranks have 3 and 4 batches of their own, and meet in dist.barrier() after each loop.
The longer one's last step waits for stuck_timeout, and the shorter is parked. Rank 0 then takes a
moment, as to save the model, so rank 1 trains the next loop alone, and rank 0 its own after that.

The control puts the loops in epochs().
Kind: stall, and wrong answer
Promise: docs/pytorch.md: in lockstep, the result of one process on the joined batches
Cause: outside epochs() such loops do not end together, and the job knows nothing of a collective.
"""
# Open: only a barrier of the job's makes a parked rank rejoin before the others go on.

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
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for _ in optimizer.epochs("day", 2) if verdict.CONTROL else range(2):
            began = time.monotonic()
            for _ in optimizer.steps(range(3 + rank)):
                (-(1 + rank) * model.weight).sum().backward()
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
