"""An assign of 80 MB does not fit the shard. It raises ValueError, after which nothing may have
been applied. But its first pieces were: the trained rows that they name are overwritten, and the
rest of the table is as before.
"""

import tempfile
from pathlib import Path

import numpy as np

import paceline

from verdict import CONTROL, conclude

TRAINED, DIM = 1000, 256


def limit_memory(folder, megabytes):
    with paceline.local_cluster(1, replicas=1, folder=folder):
        pass
    job_file = Path(folder, "job.toml")
    text = job_file.read_text()
    assert "memory_mb = 0" in text
    job_file.write_text(text.replace("memory_mb = 0", f"memory_mb = {megabytes}"))


def main(control):
    rows = 30_000 if control else 80_000  # One piece of 32 MiB, or three.
    with tempfile.TemporaryDirectory() as scratch:
        limit_memory(f"{scratch}/job", 40 if control else 100)  # Tables get half.
        with paceline.local_cluster(folder=f"{scratch}/job") as job, paceline.connect(job) as me:
            table, trained = me.sparse("t", DIM), np.arange(TRAINED)
            me.begin().push({table: (trained, np.ones((TRAINED, DIM)))}).wait(60)
            print(f"expected: after a ValueError, {TRAINED} trained rows keep their values")
            try:
                me.assign({table: (np.arange(rows), np.full((rows, DIM), 7, np.float32))})
            except ValueError as refusal:
                print("ValueError:", refusal)
            else:
                raise AssertionError("the rows fitted")
            kept = int((paceline.observe(job).read({table: trained})[table][:, 0] == 1).sum())
    print(f"seen: {kept} keep them")
    return 0 if kept == TRAINED else 1


if __name__ == "__main__":
    conclude(main, CONTROL)
