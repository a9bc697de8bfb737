"""With copy=False the arrays become read-only. An instance of an ndarray subclass, such as
np.memmap, is lent without a copy but stays writable, so a script that reuses it gets no error, and
the servers apply the later values instead of the pushed ones. With --control the array is a plain
ndarray.
"""

import tempfile

import numpy as np

import paceline

from verdict import CONTROL, conclude

FLOATS = 5_000_000


def main(control):
    with (
        tempfile.TemporaryDirectory() as folder,
        paceline.local_cluster(1, replicas=1, durability="memory") as job,
    ):
        with paceline.connect(job, host_group="off") as worker:
            table = worker.dense("w", FLOATS)
            gradient = (
                np.empty(FLOATS, np.float32)
                if control
                else np.memmap(f"{folder}/g", np.float32, "w+", shape=FLOATS)
            )
            gradient[:] = 1
            worker.begin().push({table: gradient}, copy=False)
            try:
                gradient[:] = 7
                refused = False
            except ValueError:
                refused = True
        values = np.unique(paceline.observe(job).read({"w": None}, timeout=30)["w"]).tolist()
    print(
        f"expected: the write is refused, and the table is [1.0]; seen: refused={refused}, "
        f"table {values}"
    )
    return int(not refused and values != [1.0])


if __name__ == "__main__":
    conclude(main, CONTROL)
