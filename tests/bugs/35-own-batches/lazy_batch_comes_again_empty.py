"""A batch that is an iterator, such as map(int, line.split()), comes again empty after its step is
dropped. The loop ends as if all were saved.

With --deque it is a deque that the body drains. With --control it is a list.

Kind: lost data
Needs: ordinary fault
Promise: L40 and L41, python.md (Losing no data): steps(batches) "hands out again any batch whose
  step was dropped", from a copy of its "containers"
Cause: python/paceline/_spare.py shares what it cannot copy, and BatchLoop._hand_out then counts the
  drop as seen.
"""
# Variants: --deque

import subprocess
import sys
from collections import deque

import paceline

from verdict import conclude, need, on_cluster

LINES = ["0 1", "2 3", "4 5", "6 7"]


def main(job, _, control):
    kind = list if control else deque if "--deque" in sys.argv else iter
    batches, tickets = (kind(map(int, line.split())) for line in LINES), []
    try:
        with paceline.connect(job, "w") as worker:
            seen = worker.sparse("seen", 1)
            for step, batch in worker.steps(batches):
                keys = (
                    [batch.popleft() for _ in range(len(batch))] if kind is deque else list(batch)
                )
                if len(tickets) == 1:  # As when a slow worker is declared dead.
                    tickets[0].wait()
                    subprocess.run(
                        ["paceline", "evict", "w", "--job", job], check=True, timeout=120
                    )
                tickets.append(step.push({seen: (keys, [1] * len(keys))}))
    except (paceline.StepDropped, ValueError):
        return False
    need(tickets[1].state == "dropped", "no step was dropped")
    counts = paceline.observe(job).read({"seen": range(8)})["seen"].ravel().tolist()
    print("times each key was trained:", counts)
    return counts != [1] * 8


if __name__ == "__main__":
    conclude(on_cluster, main)
