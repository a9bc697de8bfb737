"""A batch whose step is unpushed at a `break` is handed out again, and cursors carry that over a
restart. If earlier steps are still pending, the loop hands the batch out only after later ones. The
cursor then runs past an untrained batch, and a worker that is killed there and restarted from its
cursor never trains it. With --control the worker waits for its last ticket before it goes on with
the loop.
"""

import os
import signal
import subprocess
import sys

import numpy as np

import paceline

from verdict import CONTROL, conclude

BATCHES = 12


def worker(job, run, control):
    with paceline.connect(job, "w0") as me:
        seen = me.sparse("seen", 1)
        loop = me.steps(range(int(me.cursor or 0), BATCHES))

        def train(step, batch):
            return step.push({seen: ([batch], [1.0])}, examples=1, cursor=b"%d" % (batch + 1))

        if run == "first":
            for step, batch in loop:
                if batch == 5:  # Time for something else. This step is left unpushed.
                    break
                ticket = train(step, batch)
            loop.close()  # As the manual asks of a loop that is kept in a variable.
            if control == "control":
                ticket.wait()
        for step, batch in loop:
            ticket = train(step, batch)
            if run == "first":
                ticket.wait()
                print(
                    f"after the break at batch 5 the loop gave batch {batch}; cursor "
                    f"{me.cursor}; now killed",
                    flush=True,
                )
                os.kill(os.getpid(), signal.SIGKILL)


def main(control):
    with paceline.local_cluster(1) as job:
        for run, code in (("first", -signal.SIGKILL), ("second", 0)):
            argv = [sys.executable, __file__, "worker", job, run, "control" if control else "plain"]
            assert subprocess.run(argv, timeout=50).returncode == code
        counts = (
            paceline.observe(job).read({"seen": np.arange(BATCHES)}, timeout=20)["seen"].ravel()
        )
    print("expected: each batch trained once; seen:", counts.astype(int).tolist())
    return int((counts != 1).any())


if __name__ == "__main__":
    if sys.argv[1:2] == ["worker"]:
        worker(*sys.argv[2:])
    else:
        conclude(main, CONTROL)
