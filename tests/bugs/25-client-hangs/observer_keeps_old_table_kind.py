"""A dropped table's name can be declared afresh, in any shape. A Python observer that has read a
table by name keeps its old kind, so after it is declared again as sparse where it was dense, every
read by name fails with "table 't' is dense", which is false. The observer never recovers by itself,
though it does from any other change of shape. With --control the table is declared again as dense,
with another size.
"""

import time

from verdict import CONTROL, conclude


def main():
    import paceline

    with paceline.local_cluster(1, replicas=1) as job, paceline.connect(job) as worker:
        observer = paceline.observe(job)
        worker.dense("t", size=2)
        observer.read({"t": None})
        paceline.drop_table("t", job)
        if CONTROL:
            worker.dense("t", size=3, init=paceline.Constant(5))
            keys = None
        else:
            worker.sparse("t", dim=3, init=paceline.Constant(5))
            keys = [1]
        print("expected, as a new observer reads:", paceline.observe(job).read({"t": keys})["t"])
        for _ in range(3):
            try:
                print("seen:", observer.read({"t": keys})["t"])
                return 0
            except ValueError as error:
                print("seen:", repr(error))
                time.sleep(1)
        return 1


if __name__ == "__main__":
    conclude(main)
