"""An assign() times out and is applied. Another worker saves a step. The operator changes the
expiry of another table, or with --drop drops that one. The first worker repeats its call within
seconds, which "takes up that attempt" (docs/python.md), but it is applied again and erases
the step. With --control the other table is left alone."""

# Variants: --drop

import sys
import time

import paceline

from verdict import conclude, need, on_cluster


def main(job, _, control):
    paceline.set_mode("async", job)
    first, other = paceline.connect(job, name="first"), paceline.connect(job, name="other")
    table = first.sparse("t", 1)
    first.sparse("unrelated", 1, expire_after=100)
    observer = paceline.observe(job)

    def value():
        return observer.read({"t": [7]})["t"].item()

    try:
        first.assign({table: ([7], [[100]])}, timeout=0)
        need(False, "the call times out")
    except paceline.Unavailable:
        pass
    while value() != 100:
        time.sleep(0.05)
    other.begin().push({other.table("t"): ([7], [[1]])}).wait()
    if not control and "--drop" in sys.argv:
        paceline.drop_table("unrelated", job)
    elif not control:
        paceline.set_table("unrelated", job, expire_after=200)
    time.sleep(1)
    first.assign({table: ([7], [[100]])}, timeout=30)
    print("expected: 101.0, the assignment once and then the acknowledged step. Seen:", value())
    return value() != 101


if __name__ == "__main__":
    conclude(on_cluster, main)
