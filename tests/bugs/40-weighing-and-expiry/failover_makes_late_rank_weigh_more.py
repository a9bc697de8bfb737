"""After a change of coordinator, a rank that starts a few seconds late weighs its last examples
four times.

Four ranks have 160 batches each, in the default mode, with reduce="mean". One starts 4 s late, far
within start_timeout, so it ends alone. The active coordinator is killed before it joins. Its last
examples then move their rows by 1, not by a quarter. With --control a standby is killed.

Kind: wrong answer
Needs: ordinary fault
Promise: docs/modes.md (A rank that ends alone): with `workers=`, every example counts the same.
"""

import os
import signal
import tempfile
import threading
import time
from pathlib import Path

import paceline

from verdict import CONTROL, conclude, need

RANKS, BATCHES = 4, 160


def rank(job, i, done):
    time.sleep(4 if i == 0 else 0)
    with paceline.connect(job, f"rank{i}", workers=RANKS) as worker:
        sgd = paceline.SGD(lr=1, age_aware=False)
        table = worker.sparse("t", dim=1, optimizer=sgd, reduce="mean")
        for step, n in worker.steps(range(BATCHES)):
            time.sleep(0.05)
            step.push({table: ([BATCHES * i + n], [[-1]])}, examples=1)
    done.append(i)


def main():
    folder, done = Path(tempfile.mkdtemp(), "job"), []
    with paceline.local_cluster(shards=1, folder=folder) as job:
        ranks = [
            threading.Thread(target=rank, args=(job, i, done), daemon=True) for i in range(RANKS)
        ]
        [each.start() for each in ranks]
        time.sleep(1)
        nodes = [it for it in paceline.status(job)["nodes"] if it["role"] == "coordinator"]
        name = next(it["name"] for it in nodes if it["leader"] != CONTROL)
        os.kill(int((folder / "run" / f"{name}.pid").read_text().split()[0]), signal.SIGKILL)
        [each.join(60) for each in ranks]
        need(len(done) == RANKS, "all ranks end")
        rows = paceline.observe(job).read({"t": range(BATCHES)})["t"][:, 0]
        print(
            f"expected 0.25 for each of the late rank's examples; every tenth: "
            f"{rows[::10].round(2).tolist()}"
        )
        return rows[-10:].mean() > 0.4


if __name__ == "__main__":
    conclude(main)
