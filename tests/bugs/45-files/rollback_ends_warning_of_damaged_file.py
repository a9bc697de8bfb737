"""After a rollback, `status` no longer warns of a damaged file that is still there and untrained,
as long as the loop runs.

A loop with `wait=` follows a folder, as in examples/daily, where no process is restarted. A damaged
file arrives after the checkpoint, and is named. The rollback takes the warning back, and the loop
does not tell the job again. With --control there is no rollback.

Kind: broken promise
Needs: ordinary fault (a damaged file, and a rollback)
Promise: D15 (docs/data.md): the worker names a bad file "and `paceline status` warns of it".
Cause: Folder._faulty_until (python/paceline/_files/folder.py) outlasts the rollback, so the file is
  in no later survey.
"""

import math
import os
import threading
import time

import pyarrow as pa
import pyarrow.parquet as pq

import paceline

from skips import skipping
from verdict import conclude, need, on_cluster


def main(job, scratch, control):
    def train():
        with paceline.connect(job) as worker:
            list(
                skipping(
                    worker.steps(
                        paceline.FilePass("clicks", scratch / "data", batch=64, wait=math.inf)
                    )
                )
            )

    def warns():
        for _ in range(30):
            if "tuesday.parquet" in str(paceline.status(job)["warnings"]):
                return True
            time.sleep(0.5)
        return False

    (scratch / "data").mkdir()
    pq.write_table(pa.table({"id": range(500)}), monday := scratch / "data" / "monday.parquet")
    threading.Thread(target=train, daemon=True).start()
    time.sleep(2)
    paceline.checkpoint(scratch / "saved", job)
    (cut := scratch / "cut").write_bytes(monday.read_bytes()[:-20])
    os.utime(cut, (time.time() - 60,) * 2)
    cut.rename(scratch / "data" / "tuesday.parquet")
    need(warns(), "a warning before the rollback")
    if not control:
        paceline.restore(scratch / "saved", job, replace=True)
    is_named = warns()
    print(f"expected: a warning of tuesday.parquet\nseen: {paceline.status(job)['warnings']}")
    return not is_named


if __name__ == "__main__":
    conclude(on_cluster, main)
