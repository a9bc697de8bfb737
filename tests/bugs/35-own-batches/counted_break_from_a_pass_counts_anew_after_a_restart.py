"""An epoch is to have four batches of a pass of ten. The script dies after two, and its restart
must not train four more.

With --break, a `break` after the fourth is refused, and the error names limit=. With that, or with
--control, whose pass has only the four items, the epoch has four.
"""

import contextlib
import sys

import torch

import paceline
import paceline.torch as pt

import verdict

# Variants: --break
BREAKS = "--break" in sys.argv and not verdict.CONTROL


def script(worker, items, limit, dies_at, trained):
    model = torch.nn.Linear(1, 1)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
    for epoch in optimizer.epochs("day", 1):
        data = paceline.Pass(f"epoch {epoch}", items, 1, fingerprint="data")
        for count, (item,) in enumerate(optimizer.steps(data, limit=limit), 1):
            if item == dies_at:
                raise MemoryError
            model.weight.sum().backward()
            optimizer.step()
            trained.append(int(item))
            if count == 4 and BREAKS:
                break


def main(job, _, control):
    trained = []
    if BREAKS:
        try:
            with paceline.connect(job) as worker:
                script(worker, 10, None, None, trained)
        except paceline.InvalidArgument as error:
            print("refused:", error)
            return "limit=" not in str(error)
        return True
    for dies_at in 2, None:
        with contextlib.suppress(MemoryError), paceline.connect(job) as worker:
            script(worker, 4 if control else 10, None if control else 4, dies_at, trained)
    print("trained:", trained)
    return trained != [0, 1, 2, 3]


verdict.conclude(verdict.on_patient_cluster, main)
