"""Under clip_norm=1, gradients of 10 and -4 in turn should each move a weight by 1, as they do in
previews, and so leave it where it was (docs/tables.md, Clipping). No round may clip the sum of
several, though a second worker is live. With --control, each step waits until it is saved.
"""

# Open: with several workers, a round of several clocks is clipped by the norm of their sum.

import paceline

import verdict


def main():
    with (
        paceline.local_cluster(1, mode=8) as job,
        paceline.connect(job) as worker,
        paceline.connect(job) as other,
    ):
        weight = worker.dense("weight", 1, optimizer=paceline.SGD(lr=1, age_aware=False))
        for gradient in [10, -4] * 100:
            other.begin().push({}, examples=0)
            ticket = worker.begin().push({weight: [gradient]}, examples=1, clip_norm=1)
            if verdict.CONTROL:
                ticket.wait()
        ticket.wait()
        end = paceline.observe(job).read({"weight": None})["weight"].item()
    print(f"the weight ends at {end:.2f}")
    return abs(end) > 2


verdict.conclude(main)
