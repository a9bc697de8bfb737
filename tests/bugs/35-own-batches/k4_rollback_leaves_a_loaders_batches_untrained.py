"""After a rollback, `worker.steps()` over a DataLoader goes on with the next batch, and ends as if
all were saved.

With --control the same batches are a list, and the loop goes back.
Kind: lost data (the undone batches are never trained, and the loop is not told)
Needs: ordinary fault (a rollback)
Promise: L40 (docs/python.md, Losing no data): the loop "ends when all are saved".
  docs/checkpoints.md (Rolling back) states the limit.
Cause: python/paceline/_rewind.py:Rewinder.rewind notes the loss in `has_passed_over`, but only the
  PyTorch adapter asks (BatchLoop.take_loss).
"""

import numpy as np
from torch.utils.data import DataLoader

import paceline

import verdict


def main(job, scratch, control):
    loader, todo = DataLoader(range(200), batch_size=10), {50: "checkpoint", 150: "rollback"}
    try:
        with paceline.connect(job) as worker:
            seen = worker.sparse("seen", dim=1)
            for step, ids in worker.steps(list(loader) if control else loader):
                step.push({seen: (ids.numpy(), np.ones(10))}).wait(30)
                action = todo.pop(int(ids[0]), None)
                if action == "checkpoint":
                    paceline.checkpoint(scratch / "saved", job)
                if action == "rollback":
                    paceline.restore(scratch / "saved", job, replace=True)
    except paceline.RolledBack as error:
        print("told:", error)
        return False
    missed = int((paceline.observe(job).read({"seen": range(200)})["seen"] == 0).sum())
    print(f"the loop ended with no error, and {missed} of 200 rows are untrained")
    return missed > 0


verdict.conclude(verdict.on_cluster, main)
