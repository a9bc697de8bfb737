"""stop_job() returns and stops nobody, if another worker's stop came since the caller's last step,
however long ago.

A monitor is connected throughout, and takes no steps. One run of a trainer ends by its own
stop_job(). A second run connects later, and trains as usual. The monitor then calls stop_job() for
the first time. It returns with no error, and the second run trains on. With --control the first run
ends without a stop.

Kind: wrong answer
Needs: rare
Promise: docs/python.md, worker.stop_job(): "Ends the loop of every connected worker".
Cause: src/core/protocol/client/membership.cc, Membership::StopCommand, sends the count of stops at
  its last step or clear_stop(). Ledger::Run (ledger/commands.cc) takes a lower count for the same
  decision, and does nothing, though workers have connected since that the earlier stop does not
  reach.
"""

import threading
import time

import paceline

from verdict import CONTROL, conclude, need


def second_run(job, training):
    with paceline.connect(job, "second") as worker:
        table = worker.dense("t", size=1)
        for step in worker.steps():
            step.push({table: [1]}).wait(30)
            training.set()
            time.sleep(0.05)


def main():
    with paceline.local_cluster(shards=1) as job, paceline.connect(job, "monitor") as monitor:
        with monitor.paused():
            with paceline.connect(job, "first") as first:
                first.begin().push({first.dense("t", size=1): [1]}).wait(30)
                if not CONTROL:
                    first.stop_job()
            training = threading.Event()
            run = threading.Thread(target=second_run, args=(job, training), daemon=True)
            run.start()
            need(training.wait(30), "the second run trains")
            time.sleep(2)
            monitor.stop_job()
            run.join(5)
        trains_on = run.is_alive()
        print(
            f"5 s after stop_job() returned, the second run "
            f"{'trains on' if trains_on else 'has ended'}"
        )
        return trains_on


if __name__ == "__main__":
    conclude(main)
