"""After a checkpoint, a worker with no name is declared dead and rejoins. It is declared dead
again, and is in the archive when the job is rolled back. It then goes back to its first batch, so
the batches that the checkpoint holds are applied twice. `departed_kept` is 0, so that one visitor
is enough to archive it. With --control the worker has a name.
"""

import subprocess
import tempfile

import paceline

from verdict import CONTROL, conclude

BATCHES = 8


def main():
    saved = f"{tempfile.mkdtemp()}/saved"
    with (
        paceline.local_cluster(1, replicas=1, departed_kept=0) as job,
        paceline.connect(job, name="w" if CONTROL else None) as worker,
    ):

        def evict():  # It fails if the job has declared the worker dead by itself.
            subprocess.run(["paceline", "evict", worker.name, "--job", job], check=False)

        def roll_back():
            evict()
            paceline.connect(job, "visitor").close()
            paceline.restore(saved, job, replace=True)

        seen = worker.sparse("seen", dim=1)
        after = {1: lambda: paceline.checkpoint(saved, job), 2: evict, 5: roll_back}
        for step, batch in worker.steps(range(BATCHES)):
            try:
                step.push({seen: ([batch], [1.0])}).wait()
            except paceline.StepDropped:
                continue
            if batch in after:
                after.pop(batch)()
        assert not after
        times = paceline.observe(job).read({"seen": range(BATCHES)})["seen"].ravel().tolist()
    print(f"expected each batch to be trained once; seen {times}")
    return times != [1] * BATCHES


if __name__ == "__main__":
    conclude(main)
