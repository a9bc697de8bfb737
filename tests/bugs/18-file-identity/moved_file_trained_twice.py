"""A trained file that is moved to another folder of the pass while a worker lists the folders is
trained again. The listing has it under both paths, and takes the second for a new file. With
--control the same files are moved while no worker runs.
"""

import subprocess
import sys
import time

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import paceline

from verdict import conclude, on_cluster

FILES, ROWS = 1000, 4
WORKER = """
import sys
import numpy as np, paceline
with paceline.connect(sys.argv[1]) as worker:
    seen = worker.sparse("seen", dim=1)
    for step, batch in worker.steps(paceline.FilePass("clicks", sys.argv[2], batch=256, wait=4)):
        step.push({seen: (batch["id"].to_numpy(), np.ones(len(batch)))})
"""


def main(job, scratch, control):
    incoming, trained = scratch / "incoming", scratch / "trained"
    incoming.mkdir()
    trained.mkdir()
    for index in range(FILES):
        ids = np.arange(index * ROWS, (index + 1) * ROWS)
        pq.write_table(pa.table({"id": ids}), incoming / f"{index:04}.parquet")
    with paceline.connect(job) as worker:
        worker.sparse("seen", dim=1)

    def counts():
        return paceline.observe(job).read({"seen": np.arange(FILES * ROWS)})["seen"].ravel()

    command = [sys.executable, "-c", WORKER, job, str(scratch)]
    process = subprocess.Popen(command)
    try:
        give_up = time.monotonic() + 60
        while not (counts() == 1).all():
            assert time.monotonic() < give_up, "the worker does not train"
            time.sleep(0.1)
        if control:
            assert process.wait(60) == 0
        for path in sorted(incoming.iterdir()):  # At the pace of a shell loop over mv.
            path.rename(trained / path.name)
            time.sleep(0.002)
        assert process.wait(60) == 0
    finally:
        process.kill()
    subprocess.run(command, check=True, timeout=60)
    seen = counts()
    print(f"expected: none of the {FILES} trained files is trained again after its move")
    print(f"seen: {(seen > 1).sum() // ROWS} files were trained twice")
    return bool((seen != 1).any())


if __name__ == "__main__":
    conclude(on_cluster, main)
