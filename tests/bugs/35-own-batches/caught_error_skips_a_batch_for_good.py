"""An error of the script's own that is caught inside the low-level loop must not use up the batch's
items. The loop raises, and gives the batch again if it is asked once more.

With --control the error is caught outside the `for`, which is entered again.
"""

import contextlib

import paceline

from verdict import conclude, on_cluster


def main(job, _, control):
    errors = [OSError()]
    with paceline.connect(job) as worker:
        seen, loop = worker.sparse("seen", 1), worker.steps(paceline.Pass("day", 4, batch=1))
        for _ in range(2):
            with contextlib.suppress(OSError if control else paceline.InvalidArgument):
                for step, items in loop:
                    with contextlib.suppress(() if control else OSError):
                        if errors:
                            raise errors.pop()
                        step.push({seen: (items, [1])})
                break
    counts = paceline.observe(job).read({"seen": range(4)})["seen"].ravel().tolist()
    print("times that each item was trained:", counts)
    return counts != [1] * 4


if __name__ == "__main__":
    conclude(on_cluster, main)
