"""A slow export that fails, is removed and is run again is set aside, by a pass with `wait`.

The pass has trained the first lines of the failed try. The second has the same rows in another
order, as a query's may be, so it counts as an edit. In the control the order is the same.
"""

# Open: expected to fail.

import threading
import time

import numpy as np

import paceline

import verdict

ROWS = 20000


def export(path, ids, seconds):
    with path.open("w") as file:
        for some in np.array_split(ids, 10 * seconds):
            file.writelines(f"{i},ad{i % 97}\n" for i in some)
            file.flush()
            time.sleep(0.1)


def main(job, folder, control):
    def fail_and_retry():
        path, ids = folder / "monday.csv", np.arange(ROWS)
        export(path, ids[:15000], 14)
        path.unlink()
        export(path, ids if control else ids[::-1], 1)

    with paceline.connect(job) as worker:
        seen = worker.sparse("seen", dim=1)
        threading.Thread(target=fail_and_retry).start()
        for step, lines in worker.steps(paceline.FilePass("clicks", folder, batch=500, wait=3)):
            ids = np.array([int(line.split(",")[0]) for line in lines])
            step.push({seen: (ids, np.ones(len(ids)))}, examples=len(ids))
    counts = paceline.observe(job).read({"seen": np.arange(ROWS)})["seen"].ravel().astype(int)
    print("lines by the times that they were trained:", np.bincount(counts))
    return (counts != 1).any()


verdict.conclude(verdict.on_cluster, main)
