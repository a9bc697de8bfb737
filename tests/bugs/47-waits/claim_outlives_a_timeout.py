"""A worker that times out while it saves a large epoch state keeps its claim, and the others wait
at that epoch's end for as long as it stays connected.

Two replicas pause for some seconds. Rank 1, with epochs(timeout=3), catches Unavailable, leaves the
epochs and stays connected. Rank 0 has passed the same barrier, and could count the epoch alone. It
does so in the control, whose state is under 1 MiB.
Kind: hang
Needs: rare
Promise: A45 to A48 (docs/pytorch.md, rule 6: only rank 0 and ranks with their own batches are
  waited for, and a state may have any size)
Cause: python/paceline/torch/state/records.py:Records.change releases its Claim in a `finally` that
  times out too, and Claim.await_release asks only whether the holder is connected.
"""

import os
import signal
import time

import torch

import paceline
import paceline.torch as pt

import forks
import verdict


class Watch:
    """Only times the fault: it acts when it is saved for the n-th time after validation."""

    calls = None

    def __init__(self, nth, action):
        self.nth, self.action = nth, action

    def state_dict(self):
        if self.calls is not None:
            self.calls += 1
            if self.calls == self.nth:
                self.action()
        return {}

    def load_state_dict(self, _):
        pass


def work(job, rank, replicas, gave_up):
    def outage():
        for pid in replicas[:2]:
            os.kill(pid, signal.SIGSTOP)

    watch = Watch(2 if verdict.CONTROL else 3, outage) if rank else Watch(2, gave_up.wait)
    state = {"watch": watch, "best": torch.zeros(10 if verdict.CONTROL else 300_000)}
    model = torch.nn.Linear(1, 1)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(
            torch.optim.SGD(model.parameters(), lr=1), model, worker, rank=rank
        )
        try:
            for _ in optimizer.epochs("run", 1, state, timeout=3 if rank else None):
                for _ in optimizer.steps(paceline.Pass("data", 20, batch=1)):
                    model.weight.sum().backward()
                    optimizer.step()
                watch.calls = 0
        except paceline.Unavailable as error:
            print(f"rank {rank}:", error)
            gave_up.set()
            time.sleep(100)


def main():
    gave_up = forks.mp.Event()
    with paceline.local_cluster(1, replicas=3, mode="lockstep", min_workers=2) as job:
        nodes = [it for it in paceline.status(job)["nodes"] if it["role"] == "replica"]
        replicas = [it["pid"] for it in sorted(nodes, key=lambda it: not it["leader"])]
        ranks = [forks.start(work, job, rank, replicas, gave_up) for rank in (0, 1)]
        forks.wait(gave_up)
        for pid in replicas:
            os.kill(pid, signal.SIGCONT)
        ranks[0].join(30)
        print("30 s after the outage, rank 0's exit code is", code := ranks[0].exitcode)
        for each in ranks:
            each.kill()
    verdict.need(not code, "rank 0 has failed otherwise")
    return code is None


verdict.conclude(main)
