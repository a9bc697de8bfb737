"""In lockstep, ranks that all pause before a clock do not take it together if they pause again.

Two ranks train four batches each. Both validate in paused() before the third batch, and again
before the fourth. Rank 0 takes longer at that. Rank 1 pushes the third clock and pauses again,
which parks rank 0. So that step is saved with rank 1's batch alone, at twice its weight, and rank
0's batches are a clock late from then on. With --barrier the second pause is a barrier, as at the
end of an epoch. With --control there is no second pause.

Kind: wrong answer (other weights than one process's, in silence)
Needs: plain use. No fault
Promise: docs/modes.md (C49, L51): "ranks that all pause before the same clock take that clock
  together, as under DDP: those that resume early wait for the rest". Also C39.
Cause: Membership::Pause (client/membership.cc) overwrites `paused_at_` with the next clock while
  the step at the last one is unsaved. WorkerWatch::Pushers (coordinator/worker_watch.cc) then sees
  `paused_at != minimum`, takes it for a rank that pushed without pausing, and parks the paused
  ones.
"""

# Variants: --barrier

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import paceline

from verdict import CONTROL, conclude

PATIENT = {"silent_timeout": 120, "idle_timeout": 120, "stuck_timeout": 120}
BATCHES = [[0.0, 0.0, 8.0, 0.0], [0.0, 0.0, -8.0, 0.0]]  # Together they never move the weight.


def train(job, rank, is_paused):
    clocks = []
    with paceline.connect(job, f"w{rank}") as worker:
        table = worker.dense("w", size=1, optimizer=paceline.SGD(lr=0.5), reduce="mean")
        worker.barrier("epoch", 0)
        for step, target in worker.steps(BATCHES[rank], timeout=120):
            step.push({table: step.read({table: None})[table] - target}, examples=1)
            clocks.append(step.clock)
            if len(clocks) == 2:
                with worker.paused():
                    is_paused.wait(120)
                    if rank == 0:
                        time.sleep(3)  # Its validation is the longer one.
            if len(clocks) == 3 and not CONTROL:
                if "--barrier" in sys.argv:
                    worker.barrier("epoch", 1, timeout=120)
                else:
                    with worker.paused():
                        pass
    return clocks


def main():
    with paceline.local_cluster(1, mode="lockstep", min_workers=2, **PATIENT) as job:
        is_paused = threading.Barrier(2)
        with ThreadPoolExecutor(2) as pool:
            clocks = list(pool.map(lambda rank: train(job, rank, is_paused), range(2)))
        weight = paceline.observe(job).read({"w": None})["w"][0]
    print(f"the ranks' clocks: {clocks}. The weight is {weight}, and one process gets 0.0")
    return bool(clocks[0] != clocks[1] or weight != 0)


if __name__ == "__main__":
    conclude(main)
