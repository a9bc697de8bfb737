"""After `restore --replace` from another job's checkpoint, a loop over a list skips the batches
that were undone.

Yesterday's job trained 200 steps as "rank0" and left a checkpoint. Today's job is started without
it by mistake, and "rank0" is 20 batches into a list of 60. `restore` refuses, and advises
--replace, which the operator uses. The checkpoint holds no step of this loop, so the loop must go
back to its first batch. It goes on with batch 21 instead, and ends with no error: 20 batches are in
no shard. With --cursors yesterday's job took 10 steps and both save cursors. The loop should raise
RolledBack. It resumes after its own tenth batch, though the cursor names yesterday's data. With
--torch the loop is the PyTorch adapter's `optimizer.steps()`, which loses the same 20. With
--control yesterday's worker has another name.

Kind: lost data
Needs: ordinary fault
Promise: O17, docs/checkpoints.md (Rolling back): a list "goes back to the batch after its last step
  in the checkpoint, or to its first batch", and with cursors "raises RolledBack if it cannot return
  to the checkpoint's cursor"; L40, docs/python.md: the loop ends when all batches are saved.
Cause: python/paceline/_rewind.py, Rewinder.rewind, takes each of its steps whose clock is below the
  record's `trained_below` to be in the checkpoint. Ledger::RestorePosition
  (src/core/protocol/ledger/restore.cc) copies that number from the checkpoint by name, though it
  counts the clocks of another job.
"""

# Variants: --cursors --torch
import sys
import tempfile

import paceline

from verdict import CONTROL, conclude, need

CURSORS, BATCHES = "--cursors" in sys.argv, 60


def push(step, table, key):
    return step.push({table: ([key], [[1]])}, cursor=b"after %d" % key if CURSORS else None)


def train_in_torch(job, name, run, keys, saved=None):
    import torch

    from paceline.torch import Optimizer

    model = torch.nn.Linear(BATCHES + 1, 1, bias=False)  # A weight for each batch.
    torch.nn.init.zeros_(model.weight)
    with paceline.connect(job, name) as worker:
        optimizer = Optimizer(
            torch.optim.SGD(model.parameters(), lr=1), model, worker, rank=0, run=run
        )
        for key in optimizer.steps(keys):
            (-model.weight[0, key]).backward()
            optimizer.step()
            if key == 19 and saved:
                paceline.restore(saved, job, replace=True)
                saved = None
        optimizer.refresh()
    return model.weight.detach()[0, :BATCHES]


def in_torch(saved):
    with paceline.local_cluster(shards=2) as job:
        train_in_torch(job, "other" if CONTROL else "rank0", "yesterday", [BATCHES] * 200)
        paceline.checkpoint(saved, job)
    with paceline.local_cluster(shards=2) as job:
        try:
            untrained = int(
                (train_in_torch(job, "rank0", "today", list(range(BATCHES)), saved) == 0).sum()
            )
        except paceline.RolledBack as error:
            print("the loop says so:", error)
            return False
    print(f"the loop ended with no error; {untrained} of {BATCHES} batches are untrained")
    return untrained > 0


def main():
    saved = tempfile.mkdtemp() + "/yesterday"
    if "--torch" in sys.argv:
        return in_torch(saved)
    with paceline.local_cluster(shards=2) as job:
        with paceline.connect(job, "other" if CONTROL else "rank0") as worker:
            table = worker.sparse("seen", dim=1)
            for step, key in worker.steps(range(1000, 1010 if CURSORS else 1200)):
                push(step, table, key)
        paceline.checkpoint(saved, job)

    with paceline.local_cluster(shards=2) as job:
        with paceline.connect(job, "rank0") as worker:
            table, restored = worker.sparse("seen", dim=1), False
            try:
                for step, key in worker.steps(list(range(BATCHES))):
                    ticket = push(step, table, key)
                    if key == 19 and not restored:
                        ticket.wait(30)
                        paceline.restore(saved, job, replace=True)  # The operator's command.
                        restored = True
            except paceline.RolledBack as error:
                print("the loop says so:", error)
                return False
            need(worker.rolled_back_at > 0, "the rollback")
        held = paceline.observe(job).read({"seen": range(BATCHES)})["seen"][:, 0]
        wrong = {key: float(n) for key, n in enumerate(held) if n != 1}
        print(
            f"the loop ended with no error; {len(wrong)} of {BATCHES} batches are not held once: "
            f"{wrong}"
        )
        return bool(wrong)


if __name__ == "__main__":
    conclude(main)
