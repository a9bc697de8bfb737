"""A local job is stopped, moved to another file system as docs/cli.md says, started, and trained.
`up` syncs none of the files that `mv` wrote, so a power cut within the kernel's half minute of
write-back leaves them empty, and the steps acknowledged since are lost with the job. The cut is
ext4's shutdown call. The control runs `sync` after the move.
"""

# Uses loop devices

import contextlib
import fcntl
import os
import signal
import struct
import subprocess
import tempfile
from pathlib import Path

import numpy as np

import paceline

from rig import sh
from verdict import CONTROL, conclude

SHUT_DOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)


def train(job):
    sh(f"paceline up --job {job} --shards 1")
    with paceline.connect(job) as worker:
        table = worker.dense("t", size=10)
        for _ in range(10):
            worker.begin(60).push({table: np.ones(10)}).wait(60)


def main():
    os.chdir(tempfile.mkdtemp())
    sh("truncate -s 2G image && mkfs.ext4 -q -F image && mkdir disk && mount -o loop image disk")
    train("job")
    sh("paceline down --job job && mv job disk/job")
    if CONTROL:
        sh("sync -f disk")
    train("disk/job")
    nodes = [int(file.read_text().split()[0]) for file in Path("disk/job/run").glob("*.pid")]
    folder = os.open("disk", os.O_RDONLY)
    fcntl.ioctl(folder, SHUT_DOWN, WITHOUT_FLUSH)
    os.close(folder)
    for node in nodes:
        with contextlib.suppress(ProcessLookupError):
            os.kill(node, signal.SIGKILL)
    sh("timeout 120 sh -c 'until umount disk; do sleep 0.2; done' && mount -o loop image disk")
    up = subprocess.run(
        ["paceline", "up", "--job", "disk/job", "--timeout", "30"], capture_output=True
    )
    if up.returncode != 0:
        print("after the power cut:", up.stderr.decode())
        return True
    seen = paceline.observe("disk/job").read({"t": None}, timeout=30)["t"]
    print("expected: 20; seen:", seen)
    return bool((seen != 20).any())


if __name__ == "__main__":
    conclude(main)
