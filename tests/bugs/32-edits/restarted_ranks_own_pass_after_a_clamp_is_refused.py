"""Two ranks run epochs(), a clamp, and then each a pass of its own. Rank 0 dies after the epochs,
and rank 1 finishes. Every restart of rank 0 is refused, so its pass is never trained.

The control makes no clamp.
Promise: docs/pytorch.md: an edit outside epochs is made once in each run
Kind: needless error
"""

import os

from one_weight import launch, weight_in

import forks
import verdict


def work(job, rank, dies):
    with launch(job, rank=rank, run="day") as script:
        for epoch in script.optimizer.epochs("run", 2):
            script.train_pass(f"run {epoch}", 2)
        if dies:
            os._exit(0)  # While it writes a report.
        if not verdict.CONTROL:
            script.clamp(0.5)
        script.train_pass(f"tune {rank}", 2)


def main(job, scratch, control):
    forks.finish(*[forks.start(work, job, rank, rank == 0) for rank in (0, 1)])
    before = weight_in(job)
    for _ in range(2):
        forks.finish(forks.start(work, job, 0, False))
    return weight_in(job) <= before


verdict.conclude(verdict.on_cluster, main)
