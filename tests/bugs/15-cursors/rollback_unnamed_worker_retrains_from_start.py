"""A worker with no name loops over a range. It has been declared dead, and its record archived,
when a checkpoint is taken; then it rejoins and goes on. A rollback to that checkpoint sends it back
to its first batch, so the batches that the checkpoint holds are applied twice. It needs more
departed names than `departed_kept`, here set to 1.
"""

import subprocess
import tempfile

import numpy as np

import paceline

from verdict import CONTROL, conclude


def main():
    name = "w" if CONTROL else None
    with (
        paceline.local_cluster(2, replicas=1, departed_kept=1) as job,
        tempfile.TemporaryDirectory() as folder,
        paceline.connect(job, name=name) as worker,
    ):

        def cli(*words):
            return subprocess.run(["paceline", *words, "--job", job], check=True, timeout=60)

        seen, pending = worker.sparse("seen", dim=1), {3, 6}
        for step, batch in worker.steps(range(10), timeout=60):
            try:
                step.push({seen: ([batch], [1.0])}).wait(60)
            except paceline.StepDropped:
                continue
            if batch == 3 and batch in pending:
                cli("evict", worker.name)
                for other in "abc":
                    paceline.connect(job, name=other).close()
                cli("checkpoint", f"{folder}/saved")
            if batch == 6 and batch in pending:
                cli("restore", f"{folder}/saved", "--replace")
            pending.discard(batch)
        assert not pending
        times = [
            int(n) for n in paceline.observe(job).read({"seen": np.arange(10)})["seen"].ravel()
        ]
    print("expected: each batch trained once:", [1] * 10)
    print("seen:                             ", times)
    return 0 if times == [1] * 10 else 1


if __name__ == "__main__":
    conclude(main)
