"""If one rank's share of the validation data is empty, the verdict's edit is refused.

In the control both have something to score.
Promise: docs/pytorch.md: a verdict's edits are committed with its state
Kind: needless error
"""

from one_weight import is_wrong, launch

import paceline

import forks
import verdict


def work(job, rank):
    with launch(job, rank=rank, workers=2) as script:
        for epoch in script.optimizer.epochs("run", 2):
            script.train_pass(f"epoch {epoch}", 8)
            for _ in range(2 if verdict.CONTROL else 1)[rank::2]:
                script.weight.item()
            script.scale(0.5)


def main():
    settings = {"min_workers": 2, "silent_timeout": 60, "idle_timeout": 60}
    with paceline.local_cluster(1, replicas=1, mode="lockstep", **settings) as job:
        forks.finish(*[forks.start(work, job, rank) for rank in (0, 1)])
        return is_wrong(job, 3)


verdict.conclude(main)
