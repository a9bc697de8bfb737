"""On NFS, `checkpoint --keep N` fails each time that it has one to remove, since it deletes a
folder in which it holds a file open.

NFS renames an open file that is deleted to `.nfsXXXX`, so its folder is not empty. libfuse does the
same (`.fuse_hiddenXXXX`), and Debian's `bindfs` stands in for NFS here. The control saves to the
local disk.

Kind: broken promise
Needs: plain use
Promise: O5, O6 and O23 (checkpoints#on-a-schedule)
Cause: src/admin/checkpoint/checkpoint.cc, Checkpoint::RemoveUnlessHeld: `index` is still open
  during remove_all
"""

import os
import subprocess
import time

import numpy as np

import paceline

import verdict


def main(job, folder, control):
    os.chdir(folder)
    os.mkdir("server"), os.mkdir("shared")
    if not control:
        verdict.need(subprocess.run("bindfs server shared", shell=True).returncode == 0, "bindfs")
    codes = []
    with paceline.connect(job) as worker:
        table = worker.dense("t", size=4)
        for _ in range(5):
            worker.begin().push({table: np.ones(4)}).wait(30)
            codes.append(
                subprocess.run(
                    ["paceline", "checkpoint", "shared/series", "--keep", "2", "--job", job]
                ).returncode
            )
    time.sleep(0.5)
    print("exit codes:", codes, "left:", sorted(os.listdir("shared/series")))
    return any(codes)


verdict.conclude(verdict.on_cluster, main)
