"""Outside lockstep a row's share is "the time since its last gradient, up to one clock". When steps
are quick, a round holds several clocks, and every row in it gets the whole round's share, though
only one step pushed to it. So a row that is pushed once is decayed, and moved by Adam, up to
several times as far as in lockstep, by an amount that depends on how long the commit took. With
--control each worker waits for its ticket, so no round holds more than one clock.
"""

import threading
from collections import Counter

from verdict import CONTROL, conclude

WORKERS, STEPS = 2, 300


def main():
    import numpy as np

    import paceline

    with paceline.local_cluster(min_workers=WORKERS) as job:  # The default mode.
        done = []

        def train(rank):
            with paceline.connect(job, name=f"w{rank}") as worker:
                optimizer = paceline.SGD(lr=0.1, weight_decay=1, age_aware=False)
                table = worker.sparse("t", dim=1, optimizer=optimizer, init=paceline.Constant(1))
                for step, key in worker.steps(range(rank * STEPS, (rank + 1) * STEPS)):
                    step.read({table: [key]})
                    ticket = step.push({table: ([key], [0.0])}, examples=1)
                    if CONTROL:
                        ticket.wait(timeout=60)
            done.append(rank)

        threads = [
            threading.Thread(target=train, args=(rank,), daemon=True) for rank in range(WORKERS)
        ]
        [thread.start() for thread in threads], [thread.join(90) for thread in threads]
        if len(done) < WORKERS:
            return 2
        rows = paceline.observe(job).read({"t": np.arange(WORKERS * STEPS)})["t"].ravel()
    print(
        "each row starts at 1 and is pushed once, with lr x weight_decay = 0.1. Expected: "
        "none ends below 0.9"
    )
    print("seen (value, rows):", sorted(Counter(round(float(row), 2) for row in rows).items()))
    return int(rows.min() < 0.899)


if __name__ == "__main__":
    conclude(main)
