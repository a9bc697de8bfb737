"""Under clip_norm="auto", bad batches come 20 clocks apart, and all are of one size. All
must be cut. With --control there is only the first.

Promise: docs/tables.md, that "auto" clips at twice the norm's running mean.
"""

# Open: no norm tells such a spike from a rare label.

import paceline

import verdict

CALM = [(-1.0) ** i for i in range(20)]


def main():
    moves, last = [], 0
    spikes = [1e4] if verdict.CONTROL else [1e4, *CALM, 1e4, *CALM, 1e4]
    with (
        paceline.local_cluster(1, replicas=1, mode="lockstep") as job,
        paceline.connect(job) as worker,
        paceline.observe(job) as observer,
    ):
        table = worker.dense("t", 1, optimizer=paceline.SGD(lr=1))
        for gradient in CALM + CALM + spikes:
            worker.begin().push({table: [gradient]}, examples=1, clip_norm="auto").wait()
            now = observer.read({"t": None})["t"].item()
            moves.append(last - now)
            last = now
    print(f"where a gradient of 1 is usual, the largest move was {max(moves):.1f}")
    return max(moves) > 10


verdict.conclude(main)
