"""No drop goes unreported, and leaving a `with` block raises StepDropped for one that was not seen.
A worker is frozen while it leaves with a step pending, is declared dead, and its record moves to
the archive as other workers come and go. When it wakes, the block ends normally and nothing is
logged, though the step was dropped. departed_kept is lowered to 2, so that few workers need to come
and go. With --control none do, so the record is not archived.
"""

import signal
import subprocess
import sys
import time

import paceline

from verdict import CONTROL, conclude


def worker(job):
    try:
        with paceline.connect(job, "x") as me:
            table = me.sparse("t", 1)
            ticket = me.begin().push({table: ([1], [1.0])})
            print("pushed", flush=True)
        print("left with no error; the ticket then says", ticket.state)
    except paceline.StepDropped:
        print("StepDropped")


def main(control):
    with paceline.local_cluster(1, replicas=1, mode="lockstep", departed_kept=2) as job:
        other = paceline.connect(job, "other")  # It is slow, so x's step stays pending.
        process = subprocess.Popen(
            [sys.executable, __file__, "worker", job], stdout=subprocess.PIPE, text=True
        )
        try:
            assert process.stdout.readline() == "pushed\n"
            time.sleep(0.2)
            process.send_signal(signal.SIGSTOP)
            time.sleep(2)
            subprocess.run(
                ["paceline", "evict", "x", "--job", job], check=True, capture_output=True
            )
            other.close()
            for number in range(0 if control else 8):
                paceline.connect(job, f"visitor{number}").close()
            process.send_signal(signal.SIGCONT)
            said = process.communicate(timeout=40)[0].strip()
        finally:
            process.kill()
        value = paceline.observe(job).read({"t": [1]}, timeout=20)["t"].item()
    assert value == 0, "the step was not dropped"
    assert said, "the worker said nothing"
    print(f"the step was not applied. expected: StepDropped; seen: {said}")
    return int(said != "StepDropped")


if __name__ == "__main__":
    if sys.argv[1:2] == ["worker"]:
        worker(*sys.argv[2:])
    else:
        conclude(main, CONTROL)
