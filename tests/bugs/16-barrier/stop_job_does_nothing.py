"""Stop_job() ends every connected worker's loop. A worker that only evaluates, and so takes no
steps, calls it after an earlier stop by another worker was cleared everywhere. The call returns
normally and stops nobody. With --control there is no earlier stop.
"""

import subprocess
import sys
import time

import numpy as np

import paceline

from verdict import CONTROL, conclude


def trainer(job, first_stop):
    with paceline.connect(job, "trainer") as me:
        table = me.dense("w", 4)
        for count, step in enumerate(me.steps()):  # A warm-up phase.
            step.push({table: np.ones(4)})
            if count == 10:
                if first_stop == "no":
                    break
                me.stop_job("warm-up")
        me.clear_stop()
        print("second phase", flush=True)
        for step in me.steps():  # Until the evaluator says that it is enough.
            step.push({table: np.ones(4)})
            time.sleep(0.01)


def main(control):
    with (
        paceline.local_cluster(1, replicas=1) as job,
        paceline.connect(job, "evaluator") as me,
        me.paused(),
    ):
        process = subprocess.Popen(
            [sys.executable, __file__, "trainer", job, "no" if control else "yes"],
            stdout=subprocess.PIPE,
            text=True,
        )
        try:
            assert process.stdout.readline() == "second phase\n"
            time.sleep(1)
            me.clear_stop()
            assert not me.stopped
            me.stop_job(timeout=20)

            def look():
                return paceline.observe(job).read({"w": None}, timeout=20)["w"][0]

            at_stop = look()
            try:
                ended = process.wait(10) == 0
                assert ended, "the trainer failed"
            except subprocess.TimeoutExpired:
                ended = False
            print(
                f"expected: the trainer's loop ends. seen: ended={ended}, "
                f"{look() - at_stop:.0f} more steps were "
                f"saved, and the caller's own `stopped` is {me.stopped}"
            )
            return int(not ended)
        finally:
            process.kill()
            process.wait()


if __name__ == "__main__":
    if sys.argv[1:2] == ["trainer"]:
        trainer(*sys.argv[2:])
    else:
        conclude(main, CONTROL)
