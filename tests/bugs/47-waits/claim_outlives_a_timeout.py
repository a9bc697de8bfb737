"""A worker that times out while it saves a large epoch state keeps its claim. The others must not
wait at that epoch's end for as long as it stays connected.

Two replicas pause for some seconds. Rank 1, with epochs(timeout=3), catches Unavailable, leaves the
epochs and stays connected. Rank 0 has passed the same barrier, and must count the epoch alone. The
control has no outage.
"""

import os
import signal
import time

import torch

import paceline
import paceline.torch as pt
from paceline._records import Claim

import forks
import verdict


def time_the_fault(rank, replicas, gave_up):
    """Rank 1 takes the claim first, and the outage follows."""
    take = Claim.take

    def take_in_turn(claim, *arguments):
        if rank == 0:
            forks.wait(gave_up)
        is_taken = take(claim, *arguments)
        for pid in replicas[:2] if rank else ():
            os.kill(pid, signal.SIGSTOP)
        return is_taken

    Claim.take = take_in_turn


def work(job, rank, replicas, gave_up, counted):
    state, model = {"best": torch.zeros(300_000)}, torch.nn.Linear(1, 1)
    with paceline.connect(job) as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=1)
        optimizer = pt.Optimizer(sgd, model, worker, rank=rank)
        timeout = 3 if rank and not verdict.CONTROL else None
        try:
            for _ in optimizer.epochs("run", 1, state, decided_by="any", timeout=timeout):
                for _ in optimizer.steps(paceline.Pass("data", 20, batch=1)):
                    model.weight.sum().backward()
                    optimizer.step()
                if not verdict.CONTROL:
                    time_the_fault(rank, replicas, gave_up)
            counted.set()
        except paceline.Unavailable as error:
            print(f"rank {rank}:", error)
        gave_up.set()
        time.sleep(100)


def main():
    gave_up, counted = forks.mp.Event(), forks.mp.Event()
    with paceline.local_cluster(1, replicas=3, mode="lockstep", min_workers=2) as job:
        nodes = [it for it in paceline.status(job)["nodes"] if it["role"] == "replica"]
        replicas = [it["pid"] for it in sorted(nodes, key=lambda it: not it["leader"])]
        ranks = [forks.start(work, job, rank, replicas, gave_up, counted) for rank in (0, 1)]
        forks.wait(gave_up)
        for pid in replicas:
            os.kill(pid, signal.SIGCONT)
        print("rank 0 has counted the epoch:", counted.wait(60))
        for each in ranks:
            each.kill()
    return not counted.is_set()


verdict.conclude(main)
