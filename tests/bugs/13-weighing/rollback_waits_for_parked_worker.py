"""In lockstep, a script that has set the job up stays connected. It paused, was parked, and has not
stepped since, so the trainer goes on without it. After each rollback the trainer stands still for
all of `stuck_timeout`, waiting for that worker, and `evict` refuses to remove it.
With --control there is no rollback.
"""

import subprocess
import time
from pathlib import Path

import paceline

from verdict import CONTROL, conclude, in_folder, need


def main(folder):
    with paceline.local_cluster(1, replicas=1, mode="lockstep", stuck_timeout=600) as job:
        idle, trainer = (paceline.connect(job, name=it) for it in ("idle", "trainer"))
        table = trainer.dense("w", 1)
        with idle.paused():
            trainer.begin().push({table: [1.0]}).wait(timeout=20)
        for _ in range(20):
            trainer.begin().push({table: [1.0]}).wait(timeout=20)
        states = {it["name"]: it["state"] for it in paceline.status(job)["workers"]}
        need(states["idle"] == "parked", f"the idle worker is parked: {states}")
        paceline.checkpoint(Path(folder) / "saved", job)
        if not CONTROL:
            paceline.restore(Path(folder) / "saved", job, replace=True)
        ticket = trainer.begin().push({table: [1.0]})
        print("expected: a parked worker holds nobody back")
        try:
            ticket.wait(timeout=15)
        except paceline.Unavailable as error:
            print("seen:", error)
            subprocess.run(["paceline", "evict", "idle", "--job", job])
            time.sleep(2)
            print("after evict, the step is", ticket.state)
            return True
    return False


if __name__ == "__main__":
    conclude(in_folder, main)
