"""A worker in a host group reads a dense table of 8 MB, closes, and keeps the array, as a script
does to save its final weights. If the group's aggregator was once paused for a second and some
workers have left since, the array goes on changing after close(): it becomes later versions of the
table, or other memory of a neighbour. The manual says that a read's arrays are the caller's to
keep.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from verdict import CONTROL, conclude

WORKER = """
import select, sys, time, numpy as np, paceline
with paceline.connect(sys.argv[1], name=sys.argv[2]) as worker:
    table = worker.dense("w", size=2_200_000)
    ones = np.ones(table.size, np.float32)
    for n, step in enumerate(worker.steps()):
        weights = step.read({table: None})[table]
        step.push({table: ones})
        time.sleep(0.4)
        if n == 2: print("training", flush=True)
        if select.select([sys.stdin], [], [], 0)[0]: break
    at_close = weights.copy()
for _ in range(25):
    time.sleep(0.1)
    if (weights != at_close).any():
        was, now = np.unique(at_close), np.unique(weights)[:5]
        print(f"CHANGED: it read {was}, and after close() the same array holds {now}", flush=True)
        break
else: print(f"kept {np.unique(weights)}", flush=True)
"""


def stand_in(workers):
    """The worker that holds the group's second aggregator socket, if any does."""
    sockets = {
        f"socket:[{f[6]}]"
        for f in map(str.split, Path("/proc/net/unix").read_text().splitlines())
        if f[-1].endswith("-aggregator1") and f[3] == "00010000"
    }
    for name, p in workers.items():
        for fd in os.listdir(f"/proc/{p.pid}/fd"):
            try:
                if os.readlink(f"/proc/{p.pid}/fd/{fd}") in sockets:
                    return name
            except OSError:
                pass
    return None


def main(control):
    import paceline

    workers, everyone, changed = {}, [], 0
    # Were w0 given up in its pause, it would end with StepDropped.
    with paceline.local_cluster(1, replicas=1, durability="memory", silent_timeout=60) as job:
        try:
            for names in (
                ["w0"],
                [f"w{i}" for i in range(1, 9)],
            ):  # The first to come is the aggregator.
                for name in names:
                    workers[name] = subprocess.Popen(
                        [sys.executable, "-c", WORKER, str(job), name],
                        stdin=subprocess.PIPE,
                        stdout=subprocess.PIPE,
                        stderr=subprocess.DEVNULL,
                        text=True,
                    )
                    everyone.append(workers[name])
                for name in names:
                    assert workers[name].stdout.readline() == "training\n"
            if not control:
                workers["w0"].send_signal(signal.SIGSTOP)
                time.sleep(1.5)
                workers["w0"].send_signal(signal.SIGCONT)
            time.sleep(2)
            print("expected: every worker's array stays as it was read")
            while len(workers) > 2:
                name = "w0" if "w0" in workers else stand_in(workers) or max(workers)
                said = workers.pop(name).communicate("finish\n", timeout=60)[0].strip()
                assert said.startswith(("kept", "CHANGED")), f"{name} failed"
                print(f"{name} finishes: {said}")
                changed += said.startswith("CHANGED")
        finally:
            for p in everyone:
                p.kill()
                p.wait()
    return int(changed > 0)


if __name__ == "__main__":
    conclude(main, CONTROL)
