"""Here many times `memory_mb` in seconds. The disk is slowed by a preloaded library that delays
fdatasync, which needs `cc`. With --control the same fault hits a backup.
"""

import os
import re
import subprocess
import tempfile
import time
from pathlib import Path

from verdict import CONTROL, conclude

MEMORY_MB, ENOUGH_MB = 256, 1500
SLOW_SYNC = r"""
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
  char flag[4096];
  snprintf(flag, sizeof flag, "%s/%d.slow", getenv("SLOW_FOLDER"), getpid());
  if (access(flag, F_OK) == 0) sleep(1);
  return syscall(SYS_fdatasync, fd);
}
"""


def main(folder, job):
    import numpy as np

    import paceline

    subprocess.run(
        ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", f"{folder}/slow.so"],
        input=SLOW_SYNC,
        text=True,
        check=True,
    )
    env = dict(os.environ, LD_PRELOAD=f"{folder}/slow.so", SLOW_FOLDER=folder)

    def cli(*words):
        return subprocess.run(
            ["paceline", *words, "--job", job], check=True, capture_output=True, env=env
        )

    cli("up", "--shards", "2")
    cli("down")
    text, line = Path(f"{job}/job.toml").read_text(), f"memory_mb = {MEMORY_MB}"
    Path(f"{job}/job.toml").write_text(
        re.sub(r"memory_mb = \d+", line, text)
        if "memory_mb" in text
        else f"{text}\n[resources]\n{line}\n"
    )
    cli("up")
    worker = paceline.connect(job)
    table, gradient = (
        worker.dense("w", size=2_000_000, optimizer=paceline.SGD(lr=0.1)),
        np.ones(2_000_000, np.float32),
    )
    worker.begin().push({table: gradient}).wait(timeout=30)

    def replicas():
        return [
            it
            for it in paceline.status(job)["nodes"]
            if it["role"] == "replica" and it["shard"] == 0
        ]

    victim = next(it for it in replicas() if it["leader"] != (CONTROL))

    def peak(it):
        return (
            int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{it['pid']}/status").read_text())[1])
            >> 10
        )

    open(f"{folder}/{victim['pid']}.slow", "w").close()
    print(
        f"each sync of {victim['name']} ({'primary' if victim['leader'] else 'backup'}) now "
        "takes 1 s. Its share of the model is 4 MB"
    )
    began, steps = time.monotonic(), 0
    while steps < (600 if time.monotonic() - began < 60 else 250) and peak(victim) < ENOUGH_MB:
        worker.begin(timeout=30).push({table: gradient}).wait(timeout=30)
        steps += 1
    print(f"expected: every server stays near its memory_mb of {MEMORY_MB}")
    print(f"seen, after {steps} steps in {time.monotonic() - began:.0f} s:")
    for it in replicas():
        print(
            f"  {it['name']}: {it['state']}, {'primary' if it['leader'] else 'backup'}, "
            f"peak {peak(it)} MB"
        )
    print("  warnings:", paceline.status(job)["warnings"])
    most = peak(victim)
    os.remove(f"{folder}/{victim['pid']}.slow")
    return most > 3 * MEMORY_MB


if __name__ == "__main__":
    folder = tempfile.mkdtemp()
    conclude(main, folder, f"{folder}/job")
