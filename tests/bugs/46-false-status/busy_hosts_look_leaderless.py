"""While other programs keep the servers' cores busy, `status` says that the job has stopped for "a
coordinator: none answers", though it acknowledges steps all the while. `status` itself runs on idle
cores. This is what makes rig.py's `well` and `leader` fail on a busy machine. With --control the
load is the same, but the threads that shake hands get the usual priority.

Kind: wrong answer
Needs: plain use
Promise: O32 and O34 (cli#status)
Cause: src/runtime/net/network.cc, Network::Impl::Start, runs handshakes at nice 10
  (kGreeterNiceness), and src/admin/status/report.cc gives a new connection 0.8 s (kPatience).
"""

import contextlib
import os
import subprocess
import time

from rig import Rig
from verdict import CONTROL, conclude, need

LOOPS = 30


def main():
    r = Rig(servers=3, machines=1, disk="600m")
    r.worker("m0", "w", 1000, 0.05)
    need(r.until(lambda: r.acks(["w"]), 60), "first steps")
    core = {max(os.sched_getaffinity(0))}
    for node in r.host_of:
        for thread in map(int, os.listdir(f"/proc/{r.pid(node)}/task")):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread, core)
                if CONTROL:
                    os.setpriority(os.PRIO_PROCESS, thread, os.nice(0))
    loops = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(LOOPS)]
    for loop in loops:
        os.sched_setaffinity(loop.pid, core)
    looks, alarms, end = 0, [], time.monotonic() + 25
    while (began := time.monotonic()) < end:
        status = r.status()
        if r.gap(["w"], began - 2) < 1:  # Steps were saved before this look, and all through it.
            looks += 1
            if not any(n["leader"] and n["role"] == "coordinator" for n in status["nodes"]):
                alarms.append(status["waiting_for"])
    for loop in loops:
        loop.kill()
    need(looks >= 5, "the job trains under this load")
    print("expected: while steps are being saved, `status` shows the active coordinator")
    print(f"seen: none in {len(alarms)} of {looks} looks. It waits for", set(alarms))
    return 4 * len(alarms) > looks


if __name__ == "__main__":
    conclude(main)
