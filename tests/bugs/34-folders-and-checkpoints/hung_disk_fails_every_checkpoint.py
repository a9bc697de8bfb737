"""While the disk of one host of three hangs, the job trains on, but `paceline checkpoint` fails
after many minutes, though each shard has two healthy replicas. It blames a healthy one's lack of
memory.

Kind: broken promise. No checkpoint or export can be had, just when a third of the copies is gone.
Needs: an ordinary fault: one disk whose syncs do not return, under a backup of 8 or more shards.
Promise: O2, checkpoints.md: it copies from a backup that it can reach, and starts again if that
  fails.
Cause: such a backup stays `serving` and answers the survey, so SourcesOf
  (src/admin/checkpoint/take.cc) puts it first, though its answer shows an old version. It never
  reaches the pinned version, so it is silent. PinAndCopy waits 10 s for it, shard by shard, and
  sends no reminders meanwhile, so the healthy replicas drop their images after 60 s. Only those are
  then marked down for the next try.
"""

import os
import subprocess
import tempfile
from pathlib import Path

from rig import CLI, Rig
from verdict import CONTROL, conclude, need

HANGING_SYNC = r"""
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
  char flag[64];
  snprintf(flag, sizeof flag, "/run/rig/%d.hangs", getpid());
  while (access(flag, F_OK) == 0) usleep(100000);
  return syscall(SYS_fdatasync, fd);
}
"""


def main():
    library = tempfile.mkdtemp() + "/hang.so"
    compiler = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library]
    subprocess.run(compiler, input=HANGING_SYNC, text=True, check=True)
    os.environ["LD_PRELOAD"] = library
    rig = Rig(machines=1, init="--shards 24", memory_mb=128)
    rig.worker("m0", "w", floats=3_000_000, pace=0.3)
    need(rig.until(lambda: rig.acks(["w"]), 120), "a saved step")
    sick = [name for name in rig.nodes["s1"] if name.startswith("shard")]

    def all_are_behind():
        status = rig.status()
        versions = [it["version"] for it in status["nodes"] if it["name"] in sick]
        return all(it and status["version"] and it < status["version"] - 5 for it in versions)

    if not CONTROL:
        for name in sick:
            Path(f"{rig.pid(name)}.hangs").touch()
        need(rig.until(all_are_behind, 180), "the job goes on without that host's replicas")
    rig.signal("KILL", "w")
    print("the job can commit:", rig.status()["can_commit"])
    command = ["nsenter", "--net=/run/netns/op", CLI, "checkpoint", "saved", "--job", "job"]
    saving = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
    print("expected: a checkpoint, from the healthy replicas")
    tries = 0
    for line in saving.stderr:
        print("seen:    ", line, end="")
        if (tries := tries + ("starting the checkpoint again" in line)) == 2:
            return True
    return saving.wait() != 0


if __name__ == "__main__":
    conclude(main)
