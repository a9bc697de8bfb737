"""A rank goes straight from a `break` to a barrier, and its last step is dropped. The other rank
validates without that step, and is not told.

The barrier awaits only connected workers, and the loop that could repeat the batch has been left.

--control leaves out the death.
"""

# Open: only the script can train the batch again.

import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import paceline

from verdict import CONTROL, conclude


def train(job, worker, dies):
    for step, batch in worker.steps(range(10)):
        if dies and batch == 3:
            subprocess.run(["paceline", "evict", worker.name, "--job", job], check=True)
        step.push({"seen": ([0], [1])})
        if batch == 3:
            break
    worker.barrier("trained", 1, timeout=120)
    return paceline.observe(job).read({"seen": [0]})["seen"].item()


def main():
    patient = {"silent_timeout": 120, "idle_timeout": 120, "stuck_timeout": 120}
    with paceline.local_cluster(1, replicas=1, mode="async", **patient) as job:
        ranks = [paceline.connect(job, f"rank{rank}") for rank in range(2)]
        for worker in ranks:
            worker.sparse("seen", 1)
            worker.barrier("trained", 0)
        with ThreadPoolExecutor() as pool:
            seen, _ = pool.map(train, [job, job], ranks, [False, not CONTROL])
        for worker in ranks:
            with suppress(paceline.StepDropped):
                worker.close()
        print(f"rank 0 validates {seen:.0f} of 8 steps")
        return seen != 8


conclude(main)
