"""In lockstep, the first batch after a verdict's clamp is computed on the unclamped weights, which
the worker's host group still has.

With --defaults no host_group= is given, and the layer has 8.8 MB, which loopback needs for sharing.
The control has host_group="off".
Kind: wrong answer
Promise: docs/host-groups.md ("It changes nothing but the order of a float sum")
"""
# Variants: --defaults

import sys

import torch

import paceline
import paceline.torch as pt

import forks
import verdict

NAMED = "--defaults" not in sys.argv
GROUP = "off" if verdict.CONTROL else "numa0" if NAMED else ""


class Batch:
    """A stateful source of one batch."""

    is_drawn = False

    def __iter__(self):
        if not self.is_drawn:
            self.is_drawn = True
            yield 0

    def state_dict(self):
        return {"is_drawn": self.is_drawn}

    def load_state_dict(self, state):
        self.is_drawn = state["is_drawn"]


def work(job, rank, wrong):
    model = torch.nn.Linear(20_000 if NAMED else 2_200_000, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    with paceline.connect(job, f"rank {rank}", host_group=GROUP) as worker:
        inner = torch.optim.SGD(model.parameters(), lr=1)
        optimizer = pt.Optimizer(inner, model, worker, rank=rank, workers=4)
        for epoch in optimizer.epochs("run", 60 if NAMED else 20):
            for _ in optimizer.steps(Batch()):
                if (largest := model.weight.max().item()) > 0.5:
                    print(f"rank {rank}, epoch {epoch}: a weight is {largest} after the clamp")
                    wrong.value += 1
                optimizer.backward((model.weight - 1).square().sum(), 1)
                optimizer.step()
            with optimizer.editing("clamp"):
                model.weight.data.clamp_(max=0.5)


def main():
    wrong = forks.mp.Value("i", 0)
    settings = {"min_workers": 4, "silent_timeout": 60, "idle_timeout": 60}
    with paceline.local_cluster(1, replicas=1, mode="lockstep", **settings) as job:
        forks.finish(*[forks.start(work, job, rank, wrong) for rank in range(4)])
    return wrong.value > 0


verdict.conclude(main)
