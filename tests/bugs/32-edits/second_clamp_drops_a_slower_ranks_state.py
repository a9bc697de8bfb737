"""Rank 0 validates for all, and is slower than rank 1. Both then clamp twice, and rank 0's scores
vanish or are those of clamped weights.

The control clamps once.
Promise: docs/pytorch.md: a verdict's edits are committed with its state
Kind: lost data, in silence
"""

from one_weight import is_wrong, launch

import paceline

import forks
import verdict


def work(job, rank, clamped, results):
    with launch(job, rank=rank, workers=2) as script:
        for epoch in script.optimizer.epochs("run", 2, state := {"scores": []}):
            script.train_pass(f"run {epoch}", 4)
            if rank == 0:
                forks.wait(clamped[epoch])
                state["scores"].append(script.weight.item())
            for most in [1] if verdict.CONTROL else [1.5, 1]:
                script.clamp(most, f"clamp to {most}")
            clamped[epoch].set()
    results.put(state["scores"])


def main():
    settings = {"min_workers": 2, "silent_timeout": 60, "idle_timeout": 60}
    with paceline.local_cluster(1, replicas=1, mode="lockstep", **settings) as job:
        clamped, results = [forks.mp.Event() for _ in range(2)], forks.mp.SimpleQueue()
        forks.finish(*[forks.start(work, job, rank, clamped, results) for rank in (0, 1)])
        print(scores := [results.get(), results.get()])
        return scores != [[2, 3]] * 2 or is_wrong(job, 1)


verdict.conclude(main)
