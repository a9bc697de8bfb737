"""Every rank runs Lookahead in its loop. The later rank's editing() block begins from the first
one's result. Its edit is skipped, but its slow weights keep what it computed, and the job gets
those when that rank is next the first. With --control rank 0 alone edits.
"""

# Open: expected to fail.

import contextlib

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude


def main():
    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with contextlib.ExitStack() as stack:
        job = stack.enter_context(paceline.local_cluster(1, replicas=1, mode="async", **patient))
        ranks = []
        for rank in range(2):
            nn.init.zeros_((model := nn.Linear(1, 1, bias=False)).weight)
            worker = stack.enter_context(paceline.connect(job))
            sgd = torch.optim.SGD(model.parameters(), lr=1)
            options = {"rank": rank, "reduction": "sum", "age_aware": False}
            ranks.append((model, pt.Optimizer(sgd, model, worker, **options), torch.zeros(1, 1)))
        for count, _ in zip(*(it.steps(range(2)) for _, it, _ in ranks), strict=True):
            for model, optimizer, _ in ranks:
                optimizer.zero_grad()
                (-model.weight.sum()).backward()
                optimizer.step()
                optimizer.ticket.wait()
            for model, optimizer, slow in ranks[:1] if CONTROL else ranks[:: -1 if count else 1]:
                with optimizer.editing(), torch.no_grad():
                    model.weight.copy_(slow.lerp_(model.weight, 0.5))
        (weight,) = paceline.observe(job).read({"weight": None})["weight"].ravel()
    print(f"expected half of four steps of 1; the weight is {weight}")
    return weight != 2


if __name__ == "__main__":
    conclude(main)
