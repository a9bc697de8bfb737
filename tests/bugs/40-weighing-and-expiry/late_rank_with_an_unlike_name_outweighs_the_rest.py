"""Four ranks are named after their machines. Three train and close before the fourth joins, within
`start_timeout`. Each of its examples weighs three times as much as theirs.

With --control the names differ only in a digit.
Kind: wrong answer
Needs: plain use
Promise: docs/modes.md (A rank that ends alone): with `workers=`, every example counts the same.
"""

import paceline

import verdict

NAMES = ["ash0", "ash1", "ash2", "ash3"] if verdict.CONTROL else ["ash", "elm", "fir", "oak"]
STEPS = 10


def train(job, ranks):
    workers = {rank: paceline.connect(job, NAMES[rank], workers=len(NAMES)) for rank in ranks}
    for worker in workers.values():
        worker.sparse("t", 1, optimizer=paceline.SGD(lr=1), reduce="mean", age_aware=False)
    verdict.wait_until(
        lambda: all(it.live_workers == len(ranks) for it in workers.values()), "all have joined"
    )
    for n in range(STEPS):
        for rank, worker in workers.items():
            worker.begin().push({"t": ([rank * STEPS + n], [[-1]])}, examples=1)
    for worker in workers.values():
        worker.close()


def main():
    patience = dict.fromkeys(["start_timeout", "silent_timeout", "idle_timeout"], 60)
    with paceline.local_cluster(1, replicas=1, **patience) as job:
        train(job, [0, 1, 2])
        train(job, [3])
        rows = paceline.observe(job).read({"t": range(len(NAMES) * STEPS)})["t"]
    weights = rows.reshape(-1, STEPS).mean(axis=1)
    print("the mean weight of each rank's examples:", weights.round(3))
    return weights[-1] > 2 * weights[:-1].mean()


verdict.conclude(main)
