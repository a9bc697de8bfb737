"""A second job is restored from this one's checkpoint, and saves one of its own. After a rollback
to that, a loop over a list starts again at its first batch, though the checkpoint holds five.
The control rolls back to this job's own checkpoint.

Promise: docs/checkpoints.md (Rolling back): a list goes back to the batch after its last step there
"""

import paceline

import verdict


def main(job, folder, control):
    with paceline.connect(job, "trainer") as worker:
        seen = worker.sparse("seen", dim=1)
        for step, key in worker.steps(list(range(10))):
            ticket = step.push({seen: ([key], [1])})
            if key == 4 and not (folder / "own").exists():
                ticket.wait(120)
                paceline.checkpoint(folder / "own", job)
                with paceline.local_cluster(1, replicas=1) as copy:
                    paceline.restore(folder / "own", copy)
                    paceline.checkpoint(folder / "copy", copy)
                paceline.restore(folder / ("own" if control else "copy"), job, replace=True)
    counts = paceline.observe(job).read({"seen": range(10)})["seen"].ravel()
    print("how often each batch was trained:", counts)
    return (counts != 1).any()


verdict.conclude(verdict.on_patient_cluster, main)
