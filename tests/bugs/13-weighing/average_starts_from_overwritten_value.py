"""Of a repeated key the last value counts, and an `assign` to a key that had no row starts its
average there. If such an `assign` names the key twice, the weight is the last value but the moving
average is the first, which the table never held. With --control the key is named once.
"""

from verdict import CONTROL, conclude


def main():
    import paceline

    with paceline.local_cluster(1, replicas=1) as job, paceline.connect(job) as worker:
        table = worker.sparse("t", dim=1, average=0.99)
        worker.begin().push({table: ([1], [1.0])}).wait(timeout=30)
        worker.assign({table: ([5], [9.0]) if CONTROL else ([5, 5], [1.0, 9.0])})
        with paceline.observe(job).snapshot() as snapshot:
            weight, average = (
                snapshot.read({"t": [5]}, averaged=it)["t"].item() for it in (False, True)
            )
    print(f"expected a weight and an average of 9; seen {weight} and {average}")
    return int((weight, average) != (9, 9))


if __name__ == "__main__":
    conclude(main)
