"""A slow backup catches up, and the loss of one replica costs about a second. But a backup syncs
each round by itself, and skips none until 256 MB are queued, so one whose sync takes 0.1 s falls
thousands of small rounds behind on disk while `status` calls it ok. When another replica is then
killed, the job commits nothing until that whole backlog is synced, which takes longer than the job
had run. The disk is slowed by a preloaded library that delays fdatasync, which needs `cc`. With
--control it turns slow only at the kill.
"""

import os
import signal
import subprocess
import sys
import tempfile
import time

from verdict import conclude, need

SYNC_SECONDS = 0.1
SLOW_SYNC = r"""
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
  char flag[4096];
  snprintf(flag, sizeof flag, "%s/%d.slow", getenv("SLOW_FOLDER"), getpid());
  if (access(flag, F_OK) == 0) usleep(SYNC_SECONDS * 1e6);
  return syscall(SYS_fdatasync, fd);
}
"""


def main(folder, job):
    import paceline

    subprocess.run(
        ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", f"{folder}/slow.so"],
        input=SLOW_SYNC.replace("SYNC_SECONDS", str(SYNC_SECONDS)),
        text=True,
        check=True,
    )
    env = dict(os.environ, LD_PRELOAD=f"{folder}/slow.so", SLOW_FOLDER=folder)
    subprocess.run(
        ["paceline", "up", "--shards", "1", "--job", job], check=True, capture_output=True, env=env
    )
    slow, other = [
        it for it in paceline.status(job)["nodes"] if it["role"] == "replica" and not it["leader"]
    ]

    def turn_slow():
        return open(f"{folder}/{slow['pid']}.slow", "w").close()

    worker = paceline.connect(job)
    table = worker.dense("w", size=100, optimizer=paceline.SGD(lr=0.1))

    def step(timeout):
        return worker.begin(timeout=timeout).push({table: [1.0] * 100}).wait(timeout=timeout)

    if "--control" not in sys.argv:
        turn_slow()
    began, steps = time.monotonic(), 0
    # Until a backup that synced each round by itself would be far behind.
    while (seconds := time.monotonic() - began) < 25 or steps * SYNC_SECONDS - seconds < 14:
        need(seconds < 300, "commits are quicker than the slow disk")
        step(20)
        steps += 1
    status = paceline.status(job)
    print(
        f"{steps} steps in {seconds:.0f} s. Replicas:",
        [it["state"] for it in status["nodes"] if it["role"] == "replica"],
        "warnings:",
        status["warnings"],
    )
    asked = subprocess.run(
        ["paceline", "can-stop", other["name"], "--job", job], capture_output=True, text=True
    )
    print(
        f"can-stop {other['name']}: exit {asked.returncode}", (asked.stdout + asked.stderr).strip()
    )
    turn_slow()
    os.kill(other["pid"], signal.SIGKILL)
    began = time.monotonic()
    try:
        step(60)
    except paceline.Unavailable as error:
        print(error)
    gap = time.monotonic() - began
    print(
        f"expected: after {other['name']} is killed, the next step is saved in about a "
        f"second; seen: {gap:.1f} s" + " and still waiting" * (gap >= 60)
    )
    os.remove(f"{folder}/{slow['pid']}.slow")
    return int(gap > 8)


if __name__ == "__main__":
    folder = tempfile.mkdtemp()
    conclude(main, folder, f"{folder}/job")
