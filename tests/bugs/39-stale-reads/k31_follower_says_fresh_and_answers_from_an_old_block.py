"""While one thread is in `follower.snapshot()`, other threads' calls are as old as that block,
though `staleness` says a fraction of a second.

With --control no block is open.
Kind: wrong answer
Needs: plain use (a long evaluation or an index build beside the serving threads)
Promise: V18 (docs/serving.md), and Follower.staleness: "The next call holds all that was
  acknowledged this many seconds ago." The manual says that such calls get the block's version, and
  to alert on `staleness`.
Cause: python/paceline/torch/serving/following.py:Follower.staleness is of the newest version
  fetched, and not of `_in_calls`.
"""

import threading
import time

import torch

import paceline
import paceline.torch as pt

import verdict


def main(job, scratch, control):
    def evaluate():
        with follower.snapshot():
            opened.set()
            done.wait(0 if control else 60)

    trained, served = (torch.nn.Linear(1, 1, bias=False) for _ in range(2))
    torch.nn.init.zeros_(trained.weight)
    optimizer = pt.Optimizer(
        torch.optim.SGD(trained.parameters(), lr=1), trained, paceline.connect(job)
    )
    follower, opened, done = pt.follow(served, job), threading.Event(), threading.Event()
    threading.Thread(target=evaluate, daemon=True).start()
    verdict.need(opened.wait(30), "the block")
    for _ in optimizer.steps(range(5)):
        (-trained.weight.sum()).backward()
        optimizer.step()
    time.sleep(5)
    staleness, got = follower.staleness, served(torch.ones(1)).item()
    print(
        f"5.0 was acknowledged over 5 s ago. Staleness is {staleness:.2f} s, and the next call "
        f"gives {got}"
    )
    return staleness < 5 and got != 5


verdict.conclude(verdict.on_cluster, main)
