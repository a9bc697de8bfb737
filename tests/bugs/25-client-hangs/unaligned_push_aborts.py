"""After a ValueError the step is open, and a worker is never aborted. push(copy=False) of a
contiguous float32 array that is not 4-byte aligned (np.frombuffer behind a one-byte tag) raises
ValueError with the step half pushed. The other workers' commits then keep stalling, and pushing
again, as the manual allows, aborts the process. With --control the same array is pushed with
copy=True.
"""

import subprocess
import sys
import time

import numpy as np

import paceline

from verdict import CONTROL, conclude

FLOATS = 100_000


def worker(job, copy):
    with paceline.connect(job, "odd") as me:
        table = me.dense("d", FLOATS)
        gradient = np.frombuffer(b"G" + np.ones(FLOATS, np.float32).tobytes(), np.float32, offset=1)
        step, ticket = me.begin(), None
        try:
            ticket = step.push({table: gradient}, copy=copy == "copy")
        except ValueError as error:
            print("ValueError:", error, flush=True)
        time.sleep(8)
        (ticket or step.push({table: gradient})).wait(30)


def main(control):
    with paceline.local_cluster(2, mode="async") as job, paceline.connect(job, "healthy") as me:
        table, waits = me.dense("g", 4), []
        process = subprocess.Popen(
            [sys.executable, __file__, "worker", job, "copy" if control else "lend"]
        )
        try:
            end = time.monotonic() + 60
            while process.poll() is None:
                begun = time.monotonic()
                assert begun < end, "the worker did not end"
                me.begin().push({table: np.ones(4)}).wait(40)
                waits.append(time.monotonic() - begun)
                time.sleep(0.02)
        finally:
            process.kill()
        value = np.unique(paceline.observe(job).read({"d": None}, timeout=30)["d"]).tolist()
    print(
        f"a healthy worker meanwhile saved {len(waits)} steps, and waited over 0.3 s for "
        f"{sum(w > 0.3 for w in waits)}"
    )
    print(
        f"expected: exit code 0 and a table of [1.0]; seen: exit code {process.returncode} "
        f"and {value}"
    )
    return 0 if (process.returncode, value) == (0, [1.0]) else 1 if process.returncode < 0 else 2


if __name__ == "__main__":
    if sys.argv[1:2] == ["worker"]:
        worker(*sys.argv[2:])
    else:
        conclude(main, CONTROL)
