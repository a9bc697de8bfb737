"""The first `up` is killed just after it has begun to write the job's folder. Each later `up` says
that its own `etcd-tls` "is in the way", and `found` says to run `up`. The folder must be emptied by
hand.

Kind: broken promise.
Needs: an ordinary fault: a kill or Ctrl-C in those milliseconds. 3 of 60 kills at random times did
  it.
Promise: cli.md, O45: "If that one fails or is killed first, the next starts the nodes and asks you
  to run `paceline found`."
Cause: MakeLocalJob (src/admin/local_cluster/local_job.cc) writes etcd-tls and the secret in place,
  before job.toml, and refuses a folder that has them without it.
"""

import os
import subprocess
from pathlib import Path

from rig import CLI
from verdict import CONTROL, conclude, in_folder


def start(job, verb="up"):
    shape = ["--shards=1", "--replicas=1"] if verb == "up" else []
    return subprocess.Popen([CLI, verb, "--job", job, *shape])


def main(folder):
    os.chdir(folder)
    for job in (Path(f"job{attempt}") for attempt in range(10)):  # The kill may come late.
        first = start(job)
        while first.poll() is None and not (job / ("home" if CONTROL else "etcd-tls")).exists():
            pass
        first.kill()
        first.wait()
        runs = start(job).wait() == 0 or start(job, "found").wait() == 0
        if not runs:
            print("expected: `up`, or `up` and `found`, start the job; seen: both fail")
            return True
        start(job, "down").wait()
        subprocess.run(["rm", "-r", job], check=True)
    return False


if __name__ == "__main__":
    conclude(in_folder, main)
