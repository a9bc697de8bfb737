"""In lockstep, a rank leaves its loop and begins another at worker.cursor, while a slow rank holds
its last step for over 2 s. That step's batch is trained twice, and only standard error warns.

Promise (python.md, Losing no data): cursors are there so that each batch is trained once.

--control waits for the last ticket before it reads the cursor.
"""

import threading

import paceline

from verdict import CONTROL, conclude


def main():
    patient = {"silent_timeout": 120, "idle_timeout": 120, "stuck_timeout": 120}
    with paceline.local_cluster(1, replicas=1, mode="lockstep", **patient) as job:
        with paceline.connect(job, "fast") as fast, paceline.connect(job, "slow") as slow:
            seen = fast.sparse("seen", 1)
            slow_step = slow.begin(60)
            step, batch = next(fast.steps(range(3)))
            ticket = step.push({seen: ([batch], [1])}, cursor=b"1")
            late_push = threading.Timer(5, slow_step.push)
            late_push.start()
            if CONTROL:
                ticket.wait(60)
            start = int(fast.cursor or 0)
            late_push.join()
            slow.close()
            for step, batch in fast.steps(range(start, 3)):
                step.push({seen: ([batch], [1])}, cursor=b"%d" % (batch + 1))
        counts = paceline.observe(job).read({"seen": [0, 1, 2]})["seen"].ravel()
        print("each batch was trained so often:", counts)
        return bool((counts != 1).any())


conclude(main)
