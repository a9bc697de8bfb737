"""A rank hangs between steps in lockstep, and is declared dead. If a stop_job() follows within
`idle_timeout`, its barrier stays shut. With --control none follows.

Promise: docs/python.md: a barrier does not wait for a worker that hangs
"""

import paceline

from verdict import CONTROL, conclude

TIMES = {"idle_timeout": 10, "silent_timeout": 10, "stuck_timeout": 2}


def main():
    with (
        paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2, **TIMES) as job,
        paceline.connect(job, "w0", host_group="off") as worker,
        paceline.connect(job, "w1", host_group="off") as hung,
    ):
        worker.dense("t", size=1)
        for rank in (worker, hung):
            rank.barrier("epoch", 0)
        for rank in (worker, hung) * 2:
            rank.begin().push({"t": [1]})
        worker.begin().push({"t": [1]}).wait(120)  # It is saved once w1 is declared dead.
        if not CONTROL:
            worker.stop_job()
        for step, _ in worker.steps(range(10)):
            step.push({"t": [1]})
        try:
            worker.barrier("epoch", 1, timeout=45)
        except paceline.Unavailable as error:
            print("the barrier stays shut:", error)
            return True
        return False


if __name__ == "__main__":
    conclude(main)
