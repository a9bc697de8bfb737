"""After a rollback unsaved steps are dropped, the ticket says why, and workers go on by themselves.
A worker is frozen with a step pending and declared dead, its record moves to the archive, and the
job is then rolled back. When it wakes it trains on, but that ticket stays pending for ever, so its
loop over batches never ends. departed_kept is lowered to 2, so that few workers need to come and
go. With --control none do, so the record is not archived.
"""

import signal
import subprocess
import sys
import tempfile
import time

import paceline

from verdict import CONTROL, conclude


def worker(job):
    with paceline.connect(job, "x") as me:
        table, first = me.sparse("t", 1), None
        try:
            for step, batch in me.steps(range(5), timeout=25):
                ticket = step.push({table: ([batch], [1.0])})
                if first is None:
                    first = ticket
                    print("pushed", flush=True)
            print("the loop ended")
        except paceline.Unavailable as error:
            print(f"{error}; the first ticket is {first.state}, the last {ticket.state}")


def main(control):
    with (
        tempfile.TemporaryDirectory() as out,
        paceline.local_cluster(1, replicas=1, mode="lockstep", departed_kept=2) as job,
    ):
        other = paceline.connect(job, "other")  # It is slow, so x's step stays pending.
        other.sparse("t", 1)
        paceline.checkpoint(f"{out}/saved", job)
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
            paceline.restore(f"{out}/saved", job, replace=True)
            process.send_signal(signal.SIGCONT)
            said = process.communicate(timeout=60)[0].strip()
        finally:
            process.kill()
        counts = paceline.observe(job).read({"t": range(5)}, timeout=20)["t"].ravel().tolist()
    assert said, "the worker failed"
    print(f"expected: the loop ends with each batch trained once; seen: {said}; counts {counts}")
    return int(said != "the loop ended" or counts != [1] * 5)


if __name__ == "__main__":
    if sys.argv[1:2] == ["worker"]:
        worker(*sys.argv[2:])
    else:
        conclude(main, CONTROL)
