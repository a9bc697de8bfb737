"""After one stop_job() has timed out, the worker's next stops nobody, however late it comes.

A monitor's stop_job() times out in an outage, and takes effect after it. The trainer clears that
stop and trains a second phase. The monitor makes an assign (with --minute it waits 65 s instead),
and then calls stop_job() to end the second phase. It returns, and the trainer trains on for ever.
With --control there is no outage and no timeout.

Kind: wrong answer
Promise: docs/python.md: stop_job() "ends the loop of every connected worker". Only "the same call
  within a minute takes up" an attempt that timed out, and another write comes after that attempt.
"""

# Variants: --minute

import os
import signal
import sys
import threading
import time

import paceline

from verdict import CONTROL, conclude, need, wait_until


def main():
    with paceline.local_cluster(1, replicas=1) as job:
        trainer, monitor = paceline.connect(job, "trainer"), paceline.connect(job, "monitor")
        table, note = trainer.dense("w", 1), monitor.dense("note", 1)
        steps = [0, 0]

        def train():
            for phase in range(2):
                for step in trainer.steps():
                    step.push({table: [1]}).wait()
                    steps[phase] += 1
                    time.sleep(0.02)
                trainer.clear_stop()

        thread = threading.Thread(target=train, daemon=True)
        thread.start()
        with monitor.paused():
            wait_until(lambda: steps[0] > 5, "the first phase runs")
            if CONTROL:
                monitor.stop_job("first", timeout=30)
            else:
                nodes = [n["pid"] for n in paceline.status(job)["nodes"] if n["role"] == "replica"]
                for pid in nodes:
                    os.kill(pid, signal.SIGSTOP)
                try:
                    monitor.stop_job("first", timeout=0.5)
                    need(False, "the first stop times out")
                except paceline.Unavailable:
                    pass
                for pid in nodes:
                    os.kill(pid, signal.SIGCONT)
            wait_until(lambda: steps[1] > 20, "the second phase runs")
            time.sleep(65) if "--minute" in sys.argv else monitor.assign({note: [1]})
            monitor.stop_job("second", timeout=30)
            before = steps[1]
            wait_until(lambda: not thread.is_alive() or steps[1] - before > 200, "a verdict")
            print(f"stop_job() returned. The trainer has saved {steps[1] - before} steps since")
            goes_on = thread.is_alive()
            trainer.stop_job("end")
            thread.join()
            return goes_on


conclude(main)
