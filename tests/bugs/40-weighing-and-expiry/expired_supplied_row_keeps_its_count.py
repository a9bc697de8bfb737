"""A key whose row came from `assign` keeps its old admission count, so once that row has expired it
is admitted too early.

The table has min_count=3 and expire_after=10. Two steps push to a key. A row is then assigned to
it, and expires. The very next push is applied, and gives the key a row, where the manual asks for
three steps anew. With --control a third step makes the row, in place of the assignment.

Kind: wrong answer
Needs: rare
Promise: T21 and T22, docs/tables.md (Admission): "A key whose row has expired starts again."
Cause: src/core/model/sparse_table.cc, SparseTable::Assign, adds a row and leaves the key's count in
  `admission_`. Only Admission::Admit forgets a count. Without expiry such counts also keep their
  memory for ever.
"""

import paceline

from verdict import CONTROL, conclude, need


def main():
    with (
        paceline.local_cluster(1, replicas=1, mode="lockstep") as job,
        paceline.connect(job) as worker,
    ):
        table, observer = worker.sparse("t", 1, min_count=3, expire_after=10), paceline.observe(job)

        def push(key, steps):
            for _ in range(steps):
                worker.begin().push({table: ([key], [[1]])}).wait(30)
            return float(observer.read({"t": [7]})["t"][0, 0])

        push(7, 3 if CONTROL else 2)
        if not CONTROL:
            worker.assign({table: ([7], [[1]])})
        need(push(99, 1) == 1 and push(99, 11) == 0, "the row is there, and then expires")
        seen = push(7, 1)
        print(f"one step after its row expired, the key should still read 0; it reads {seen}")
        return seen != 0


if __name__ == "__main__":
    conclude(main)
