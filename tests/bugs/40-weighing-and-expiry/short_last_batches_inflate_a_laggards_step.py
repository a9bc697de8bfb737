"""Outside lockstep, the short last batches of an epoch make a lagging rank's full batches weigh
several times too much.

Eight ranks each have ten batches of 64 examples and a last one of 2, as a loader without drop_last
gives. One runs two clocks behind, within the default bound. Each full clock has 512 examples, so
under reduce="mean" a full batch should move its row by 1/8. The laggard's last two move theirs by
up to 0.82: they are divided by 78, the sizes of the others' later batches. The factor grows with
the fleet. With --control the last batches are full too.

Kind: wrong answer
Needs: plain use
Promise: T3, docs/tables.md (Options): "mean" "divides a round's sum by a whole clock's examples";
  C51, docs/modes.md: a slow rank's steps are weighed "so every example counts the same".
Cause: src/core/protocol/ledger/weighing.cc, WeightOfClock, adds up each worker's `last_examples`,
  whatever clock that step was of.
"""

import paceline

from verdict import CONTROL, conclude

RANKS, FULL, LAG = 8, 10, 2
SIZES = [64] * FULL + [64 if CONTROL else 2]


def main():
    with paceline.local_cluster(2) as job:
        workers = [paceline.connect(job, f"rank{rank}") for rank in range(RANKS)]
        for worker in workers:
            worker.sparse("t", 1, optimizer=paceline.SGD(lr=1), reduce="mean", age_aware=False)
        for turn in range(len(SIZES) + LAG):
            tickets = []
            for rank, worker in enumerate(workers):
                n = turn - (LAG if rank == RANKS - 1 else 0)
                if 0 <= n < len(SIZES):
                    update = {"t": ([100 * rank + n], [[-SIZES[n]]])}  # Each example gives -1.
                    tickets.append(worker.begin(30).push(update, examples=SIZES[n]))
            [ticket.wait(30) for ticket in tickets]
        [worker.close() for worker in workers]
        keys = [100 * rank + n for rank in range(RANKS) for n in range(FULL)]
        moves = paceline.observe(job).read({"t": keys})["t"].reshape(RANKS, FULL)
        print("rank 0's full batches moved by", moves[0].round(3))
        print("the laggard's moved by        ", moves[-1].round(3))
        return bool(moves.max() > 2 / RANKS)


if __name__ == "__main__":
    conclude(main)
