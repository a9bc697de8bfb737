"""`age_aware` changes nothing for a lone worker, which trains as in lockstep. But if its step first
reads an additive table, such as a table of counts, the step is tagged with that read's age, though
its read of the weights waited and is exact. The servers then damp the rate of every table, and
plain SGD ends a third short of its result, with no error. With --control the step reads the two
tables in the other order.
"""

from verdict import CONTROL, conclude

STEPS = 30


def main():
    import paceline

    with paceline.local_cluster() as job:  # The default mode.
        with paceline.connect(job) as worker:
            weight = worker.dense("weight", size=1, optimizer=paceline.SGD(lr=1.0))
            seen = worker.sparse("seen", dim=1)
            for step, _ in worker.steps(range(STEPS)):
                queries = [{seen: [7]}, {weight: None}]
                for query in reversed(queries) if CONTROL else queries:
                    step.read(query)
                step.push({weight: [1.0], seen: ([7], [1.0])}, examples=1)
        read = paceline.observe(job).read({"weight": None, "seen": [7]})
    if read["seen"].item() != STEPS:
        return 2
    print(
        f"{STEPS} steps of SGD(lr=1) with a gradient of 1: expected {-STEPS}, seen "
        f"{read['weight'].item()}"
    )
    return int(read["weight"].item() != -STEPS)


if __name__ == "__main__":
    conclude(main)
