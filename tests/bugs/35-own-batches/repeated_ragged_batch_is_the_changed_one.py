"""A batch with a column of lists comes again as the loop left it, so a dropped step's repeat trains
the wrong keys.

Each batch is an object array of id arrays, as pyarrow gives for a list column. The loop adds a
field's offset to the ids in place. One step is dropped, its batch is handed out again, and the
offset is added twice. --frame has the same column in a pandas DataFrame, and --deque has the arrays
in a deque. --control has them in a list.

Kind: wrong answer
Needs: ordinary fault
Promise: L41, docs/python.md (Losing no data): "it keeps a copy of the batch's arrays, tensors and
  containers, so the loop may change them in place".
Cause: python/paceline/_spare.py, Spares._copy. ndarray.copy and pandas' deepcopy share the members
  of dtype object, and a deque is not copied at all.
"""

# Variants: --frame --deque
import collections
import subprocess
import sys

import numpy as np

import paceline

from verdict import CONTROL, conclude, need


def batch_of(first):
    lists = [np.array([first]), np.array([first + 1, first + 2])]
    if CONTROL:
        return {"ids": lists}
    if "--frame" in sys.argv:
        import pandas

        return pandas.DataFrame({"ids": lists})
    return {
        "ids": collections.deque(lists) if "--deque" in sys.argv else np.array(lists, dtype=object)
    }


def main():
    with paceline.local_cluster(1, replicas=1) as job, paceline.connect(job, "w") as worker:
        seen, turns = worker.sparse("seen", 1), 0
        for step, batch in worker.steps(batch_of(first) for first in (0, 3, 6)):
            for ids in batch["ids"]:
                ids += 1000
            keys = np.concatenate(list(batch["ids"]))
            if (turns := turns + 1) == 2:
                subprocess.run(["paceline", "evict", "w", "--job", job], check=True)
            step.push({seen: (keys, np.ones(len(keys)))})
        need(turns > 3, "a step is dropped")
        trained = paceline.observe(job).snapshot().keys("seen").tolist()
        print("trained keys:", trained)
        return trained != list(range(1000, 1009))


if __name__ == "__main__":
    conclude(main)
