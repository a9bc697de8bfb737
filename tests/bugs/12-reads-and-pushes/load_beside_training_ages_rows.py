"""Starting rows are loaded while another worker trains another table. The table's time runs though
nobody can use it yet. So with `expire_after` the first pieces are gone when the declaration
returns, and workers train on part of the rows. With --average, the moving average of a key that
comes twice starts from the value that does not count. With --control nobody trains meanwhile.
"""

# Variants: --average

import sys

import numpy as np

import paceline

from verdict import conclude, on_cluster

AVERAGE = "--average" in sys.argv


def main(job, _folder, control):
    paceline.set_mode("async", job)
    trainer, loader = paceline.connect(job), paceline.connect(job)
    tower = trainer.dense("tower", 1)

    def pieces():
        for piece in range(4):
            for _ in range(0 if control or piece == 0 else 20):
                trainer.begin().push({tower: [1.0]}).wait()
            yield [0 if AVERAGE else piece], [[piece + 1.0]]

    options = {"average": 0.99} if AVERAGE else {"expire_after": 30}
    words = loader.sparse("words", 1, values=pieces(), **options)
    keys, expected = ([0], [4.0]) if AVERAGE else ([0, 1, 2, 3], [1.0, 2.0, 3.0, 4.0])
    with paceline.observe(job).snapshot() as snapshot:
        seen = snapshot.read({words: keys}, averaged=AVERAGE)[words].ravel()
    print(f"expected, as the declaration returns: {expected}; seen: {seen.tolist()}")
    return not np.array_equal(seen, expected)


if __name__ == "__main__":
    conclude(on_cluster, main)
