"""O5, C13: a running job in memory is moved to another file system, and the advice destroys it.

`up` said to run `down`, which refused, and `down --force` killed the replicas, whose memory was the
only copy of every step. The control stops the job before the move.

With `--full`, the new disk is full at the first `down`, which must leave the job running.
"""

# Variants: --full

import os
import subprocess
import sys

import numpy as np

import paceline

import verdict

SIZE = 100_000


def sh(command):
    done = subprocess.run(command, shell=True, capture_output=True, text=True, check=False)
    print(f"$ {command}: exit {done.returncode}:", (done.stdout + done.stderr).strip())
    return done


def push(job, steps):
    with paceline.connect(job, timeout=60) as worker:
        table = worker.dense("t", size=SIZE)
        for _ in range(steps):
            worker.begin().push({table: np.ones(SIZE)}).wait(60)


def main(folder):
    os.chdir(folder)
    sh("mkdir big && mount -t tmpfs -o size=1g none big").check_returncode()
    sh("paceline up --job job --durability memory --checkpoint-every 0").check_returncode()
    sh("paceline credentials workers --job job").check_returncode()
    steps = 50
    push("job", steps)
    if verdict.CONTROL:
        sh("paceline down --job job").check_returncode()
    moved = sh("LC_ALL=C mv job big/job")
    while "Directory not empty" in moved.stderr:  # The servers have put their mark back meanwhile.
        moved = sh("LC_ALL=C rm -r job")
    moved.check_returncode()
    if "--full" in sys.argv and not verdict.CONTROL:
        used = os.statvfs("big")
        size = (used.f_blocks - used.f_bfree) * used.f_frsize + 100_000
        sh(f"mount -o remount,size={size} big").check_returncode()
        refused = sh("paceline down --job big/job")
        if refused.returncode == 0 or "only the job's checkpoints" not in refused.stderr:
            return True
        sh("mount -o remount,size=1g big").check_returncode()
        push("workers", 1)
        steps += 1
    if "Its data is kept" not in sh("paceline down --job big/job").stdout:
        return True
    if sh("paceline up --job big/job").returncode != 0:
        return True
    push("big/job", 1)
    return bool((paceline.observe("big/job").read({"t": None}, timeout=60)["t"] != steps + 1).any())


verdict.conclude(verdict.in_folder, main)
