"""SGD with dampening differs from PyTorch's in lockstep if its momentum is warmed up from 0.

PyTorch starts the buffer as the undampened gradient at the first step that has a momentum. The
servers do so only at the table's first step, so after a first step with momentum 0 they dampen that
gradient too. With --control the warm-up begins at 0.1.

Kind: wrong answer
Needs: rare
Promise: T4 and T7, docs/tables.md (Optimizers): in lockstep SGD gives the result of
  `torch.optim.SGD`, and a step can set its momentum.
Cause: src/core/model/optimizers/sgd.cc, Prepare: `undamped` tests `round.clocks <= 1`, which also
  counts the clocks that had no momentum and left the buffer alone.
"""

import torch

import paceline

from verdict import CONTROL, conclude

OPTIONS = {"lr": 0.1, "momentum": 0.9, "dampening": 0.9}


def main():
    with (
        paceline.local_cluster(1, replicas=1, mode="lockstep") as job,
        paceline.connect(job) as worker,
    ):
        table = worker.dense("w", 1, optimizer=paceline.SGD(**OPTIONS))
        weight = torch.zeros(1, requires_grad=True)
        sgd = torch.optim.SGD([weight], **OPTIONS)
        for momentum in (0.1 if CONTROL else 0, 0.3, 0.6, 0.9, 0.9, 0.9, 0.9, 0.9):
            sgd.param_groups[0]["momentum"], weight.grad = momentum, torch.ones(1)
            sgd.step()
            worker.begin().push({table: [1]}, momentum=momentum).wait(30)
        seen = float(paceline.observe(job).read({"w": None})["w"][0])
        print(f"PyTorch has {weight.item():.4f}, and the job {seen:.4f}")
        return abs(seen - weight.item()) > 1e-4


if __name__ == "__main__":
    conclude(main)
