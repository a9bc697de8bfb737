"""stop_job() returns and stops nobody, if another's stop ended the caller's loop, however long ago.

Two workers train a first phase, which w0 ends with stop_job(). w0 calls clear_stop() and trains a
second phase. w1 now only validates, so it has no need of clear_stop(). After 50 more of w0's steps
it calls stop_job(), for the first time. The call returns, and w0 trains on for ever. With --control
w1 calls clear_stop() first.

Kind: wrong answer (a confirmed call has no effect)
Needs: plain use, with two phases and a worker that trains only the first
Promise: docs/python.md, worker.stop_job(): "Ends the loop of every connected worker" (L54).
"""

import paceline

from verdict import CONTROL, conclude, need, wait_until


def train(worker, steps):
    """Gives the number of steps that the loop yielded."""
    done = 0
    for step, _ in worker.steps(range(steps), timeout=120):
        step.push({"t": [1]})
        done += 1
    return done


def main():
    with (
        paceline.local_cluster(1, silent_timeout=60, idle_timeout=60) as job,
        paceline.connect(job, "w0") as w0,
        paceline.connect(job, "w1") as w1,
    ):
        w0.dense("t", size=1)
        need(train(w0, 2) and train(w1, 2), "both train")
        w0.stop_job("first phase")
        wait_until(lambda: w1.stopped, "w1 hears of the stop")
        need(train(w0, 2) + train(w1, 2) == 0, "the first stop ends both loops")
        w0.clear_stop()
        if CONTROL:
            w1.clear_stop()
        with w1.paused():
            need(train(w0, 50) >= 50, "w0 trains the second phase")
            w1.tables()  # w1 has seen all of that.
            w1.stop_job()
            w0.tables()  # And w0 has seen whatever the call did.
            after = train(w0, 50)
        print(f"after w1's stop_job(), w0 took {after} steps, and w0.stopped is {w0.stopped}")
        return after > 0


if __name__ == "__main__":
    conclude(main)
