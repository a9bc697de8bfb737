"""A checkpoint forgets a nameless worker that waits after PushRefused, so a rollback makes it train
its batches twice.

A nameless worker has saved 20 of its 40 batches when a push is refused, here since a table was
dropped. While it waits to go on, 80 other nameless workers leave, as they also do when a full shard
refuses them all. A checkpoint is taken. The worker goes on, and the job is later rolled back to
that checkpoint, which holds the 20 batches. The loop starts again at its first batch, and ends with
no error. All settings are the defaults, but for the mode. With --control only 10 others leave.

Kind: wrong answer
Needs: rare
Promise: O17, docs/checkpoints.md (Rolling back): a list "goes back to the batch after its last step
  in the checkpoint"; L78, docs/python.md: after PushRefused "the worker can go on".
Cause: src/core/protocol/client/membership.cc, FillBeat, settles a refused step by leaving.
  IsPasserBy (ledger/archive_rows.h) takes a default name that is LEFT to be gone for good, so it is
  forgotten with no entry in the archive, and its `trained_below` is 0 after the rollback.
  EndMemberships (restore_script.cc) assumes the same.
"""

import tempfile

import paceline

from verdict import CONTROL, conclude, need

BATCHES = 40


def main():
    saved = tempfile.mkdtemp() + "/saved"
    with paceline.local_cluster(shards=2, mode="lockstep") as job:
        with paceline.connect(job) as worker:
            seen, extra = worker.sparse("seen", dim=1), worker.sparse("extra", dim=1)
            loop = worker.steps(list(range(BATCHES)))
            try:
                for step, key in loop:
                    peer = (
                        paceline.connect(job, "peer") if key == 20 else None
                    )  # Lockstep waits for it.
                    ticket = step.push({seen: ([key], [[1]]), extra: ([key], [[1]])})
                    if peer:
                        paceline.drop_table("extra", job)
                        peer.close()
                    ticket.wait(30)
                need(False, "a refusal")
            except paceline.PushRefused:
                for _ in range(10 if CONTROL else 80):
                    paceline.connect(job).close()
                paceline.checkpoint(saved, job)
            try:
                for step, key in loop:
                    step.push({seen: ([key], [[1]])})
                    if key == 30 and saved:
                        paceline.restore(saved, job, replace=True)
                        saved = None
            except paceline.RolledBack as error:
                print("the loop says so:", error)
                return False
        held = paceline.observe(job).read({"seen": range(BATCHES)})["seen"][:, 0]
        print(
            "the loop ended with no error; times that each batch is held:",
            held.astype(int).tolist(),
        )
        return bool((held != 1).any())


if __name__ == "__main__":
    conclude(main)
