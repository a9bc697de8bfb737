"""Outside lockstep, two ranks each take a step and then shrink a trained bfloat16 weight by 1% in
editing(). The second rank's step has moved what the first left, so its edit passes for a projection
and is written too. With --prune they each zero the smallest weight that is left, and the second
zeroes another. A refusal would be fine. With --control only the first rank edits.
"""

# Open: expected to fail.
# Variants: --prune

import contextlib
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude

PRUNES, STEP = "--prune" in sys.argv, 2**-7


def change(weight):
    if PRUNES:
        weight[0, weight[0].where(weight[0] > 0.5, 2).argmin()] = 0
    else:
        weight.mul_(0.99)


def main():
    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with contextlib.ExitStack() as stack:
        job = stack.enter_context(paceline.local_cluster(1, replicas=1, mode="async", **patient))
        ranks = []
        for rank in range(2):
            model = nn.Linear(3, 1, bias=False, dtype=torch.bfloat16)
            nn.init.ones_(model.weight)
            sgd, worker = torch.optim.SGD(model.parameters(), STEP), paceline.connect(job)
            options = {"rank": rank, "reduction": "sum", "age_aware": False}
            optimizer = pt.Optimizer(sgd, model, stack.enter_context(worker), **options)
            next(loop := iter(optimizer.steps(range(1))))
            ranks.append((model, optimizer, loop))
        for rank, (model, optimizer, _) in enumerate(ranks):
            (-model.weight).sum().backward()
            optimizer.step()
            with contextlib.suppress(paceline.InvalidArgument), optimizer.editing():
                if not (CONTROL and rank):
                    change(model.weight.data)
            optimizer.ticket.wait()
        seen = paceline.observe(job).read({"weight": None})["weight"].ravel()
    print(f"expected one edit, and two steps of {STEP}; seen {seen}")
    return bool((seen < 0.5).sum() > 1 if PRUNES else seen.max() < 1)


if __name__ == "__main__":
    conclude(main)
