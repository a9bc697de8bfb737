"""Every wait for a worker has an end. But a batch that was dropped once is waited for without
limit, so if it hangs on its second try, no other worker ever gets on. With --control it hangs on
its first try.
"""

import contextlib
import os
import threading

import paceline

from verdict import BROKEN, CONTROL, conclude


def main(control):
    cluster = paceline.local_cluster(1, replicas=1, mode="lockstep", stuck_timeout=1)
    with cluster as job, paceline.connect(job, "well") as well:
        hangs = threading.Event()

        def work():
            sick = paceline.connect(job, "sick")
            tries = 0
            for step, batch in sick.steps(range(10)):
                tries += batch == 5
                if batch == 5 and (control or tries > 1):
                    hangs.set()
                    threading.Event().wait()
                while batch == 5 and state_of(job, "sick") != "dead":
                    pass
                step.push()

        threading.Thread(target=work, daemon=True).start()
        try:
            while not hangs.is_set():
                take_step(well)
            for _ in range(10):
                take_step(well)
        except paceline.Unavailable as error:
            print(f"expected: the other worker goes on; seen: {error}", flush=True)
            os._exit(BROKEN)  # Leaving the job would hang too.
    return 0


def state_of(job, name):
    return next(each["state"] for each in paceline.status(job)["workers"] if each["name"] == name)


def take_step(worker):
    with contextlib.suppress(paceline.StepDropped):
        worker.begin(60).push().wait(60)


if __name__ == "__main__":
    conclude(main, CONTROL)
