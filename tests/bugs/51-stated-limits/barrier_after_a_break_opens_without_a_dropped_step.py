"""A rank goes straight from a `break` to a barrier, and its last step is dropped. The barrier opens
without that step, since the loop that could repeat it has been left. That rank's close() raises.

This is a stated limit: docs/python.md, Validating and stopping. --control leaves out the death.
"""

import subprocess
from concurrent.futures import ThreadPoolExecutor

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
        told = []
        for worker in ranks:
            try:
                worker.close()
            except paceline.StepDropped:
                told.append(worker.name)
        print(f"rank 0 validates {seen:.0f} of 8 steps, and close() has raised on {told}")
        return (seen, told) != ((8, []) if CONTROL else (7, ["rank1"]))


conclude(main)
