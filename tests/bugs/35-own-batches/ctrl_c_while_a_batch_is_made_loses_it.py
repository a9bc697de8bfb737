"""Ctrl-C while steps(batches) draws its next batch loses that batch, though the loop is entered
again and ends normally.

The source makes each batch in compiled code, as NumPy and pyarrow do, and hands it over whole.
Python runs the signal's handler in Paceline's next line, before the batch is queued. The script
catches KeyboardInterrupt and goes on with the same loop. Over a plain list the window is short: 1
of 2,079 random interrupts lost a batch. With --control the interrupt comes in the loop's body.

Kind: lost data
Needs: rare
Promise: L40 and L49, docs/python.md (Losing no data): the loop "ends when all are saved", and a
  batch comes again "if the `for` was left and is entered again".
Cause: python/paceline/_loops.py, BatchLoop._has_batch. `map(_Queued, ...)` runs Python code between
  taking a batch from the source and storing it.
"""

import signal

import numpy as np

import paceline

from verdict import CONTROL, conclude, need


def main():
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    # Batch i is the number i, and takes a while to make.
    source = map(np.maximum.reduce, [np.broadcast_to(np.int64(i), 400_000_000) for i in range(4)])
    with paceline.local_cluster(1, replicas=1) as job, paceline.connect(job) as worker:
        seen, loop, interrupts = worker.sparse("seen", 1), worker.steps(source), 0
        for _ in range(2):
            try:
                for step, key in loop:
                    if key == 1 and not interrupts and CONTROL:
                        signal.raise_signal(signal.SIGALRM)
                    step.push({seen: ([key], [1])}).wait(30)
                    if key == 1 and not interrupts:
                        signal.setitimer(signal.ITIMER_REAL, 0.02)
            except KeyboardInterrupt:
                interrupts += 1
        need(interrupts == 1, "one interrupt")
        counts = paceline.observe(job).read({"seen": range(4)})["seen"][:, 0].tolist()
        print("times that each batch was trained:", counts)
        return counts != [1, 1, 1, 1]


if __name__ == "__main__":
    conclude(main)
