"""With min_count=N a key gets its row in the round of its Nth step, never later, in a host group
too. If the aggregator has not yet heard of a new table, its sum counts several workers' steps as
one, so the key is not admitted and their pushes are discarded. Here the aggregator is idle in
paused() and stalls for 60 ms at a time, while two neighbours declare a table and each push to one
key in the same lockstep clock. With --control the workers use host_group="off".
"""

import signal
import subprocess
import sys
import time

import paceline

from verdict import CONTROL, conclude

TABLES = 150


def trainer(job, name, group):
    with paceline.connect(job, name, host_group=group) as me:
        print("ready", flush=True)
        if name == "first":
            with me.paused():
                time.sleep(200)
        sys.stdin.readline()
        for number in range(TABLES):
            step = me.begin()
            table = me.sparse(f"t{number}", 1, min_count=2)
            step.push({table: ([7], [1.0])}).wait(30)


def main(control):
    group, started = "off" if control else "numa0", []
    with paceline.local_cluster(1, replicas=1, mode="lockstep", durability="memory") as job:
        try:
            for name in ("first", "a", "b"):
                started.append(
                    subprocess.Popen(
                        [sys.executable, __file__, "trainer", job, name, group],
                        text=True,
                        stdin=subprocess.PIPE,
                        stdout=subprocess.PIPE,
                    )
                )
                assert started[-1].stdout.readline() == "ready\n"
                time.sleep(0.3)
            first, *trainers = started
            for process in trainers:
                process.stdin.close()
            end = time.monotonic() + 90
            while any(process.poll() is None for process in trainers) and time.monotonic() < end:
                first.send_signal(signal.SIGSTOP)
                time.sleep(0.06)
                first.send_signal(signal.SIGCONT)
                time.sleep(0.005)
            assert [process.poll() for process in trainers] == [0, 0]
        finally:
            for process in started:
                process.kill()
        read = paceline.observe(job).read(
            {f"t{number}": [7] for number in range(TABLES)}, timeout=30
        )
    values = [read[name].item() for name in read]
    print(
        f"expected: after two saved steps the key has a row in all {TABLES} tables; seen: "
        f"no row in {values.count(0)} of them"
    )
    return int(0 in values)


if __name__ == "__main__":
    if sys.argv[1:2] == ["trainer"]:
        trainer(*sys.argv[2:])
    else:
        conclude(main, CONTROL)
