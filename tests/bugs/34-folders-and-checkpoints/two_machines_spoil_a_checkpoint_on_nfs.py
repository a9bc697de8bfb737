"""Two machines that save to one folder on NFS do not exclude each other. One says `Saved`, and its
checkpoint does not restore.

The writer's lock is a flock on the draft's folder. Linux keeps locks on folders local, on NFS
(fs/nfs/dir.c has no flock) and FUSE alike, so both get it. The second deletes the shards that the
first has finished, and writes into the same files. Two mounts of Debian's `bindfs` that forward
locks stand in for two machines. In the control both commands use one mount.

Kind: lost data
Needs: plain use
Promise: O4 (checkpoints#taking-one: it appears whole or not at all), O2
Cause: src/admin/checkpoint/writer.cc, CheckpointWriter: File::ClaimAsDraftOf on a folder, and no
  check of the files in Finish
"""

import os
import random
import shutil
import subprocess
import time

import numpy as np

import paceline

import verdict


def start(*words):
    return subprocess.Popen(
        ["paceline", *words], text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )


def main(folder):
    os.chdir(folder)
    options = (
        "--multithreaded --enable-lock-forwarding "
        "-o attr_timeout=0,entry_timeout=0,negative_timeout=0"
    )
    verdict.need(
        os.system(f"mkdir server a b && bindfs {options} server a && bindfs {options} server b")
        == 0,
        "bindfs",
    )
    with paceline.local_cluster(4, replicas=1) as job:
        with paceline.connect(job) as worker:
            table = worker.sparse("t", dim=16)
            worker.begin().push({table: (np.arange(400_000), np.ones((400_000, 16)))}).wait(60)
        began = time.monotonic()
        verdict.need(start("checkpoint", "a/first", "--job", job).wait() == 0, "a first checkpoint")
        takes, end, saved = time.monotonic() - began, time.monotonic() + 40, 0
        while time.monotonic() < end:
            commands = []
            for mount in "aa" if verdict.CONTROL else "ab":
                commands.append(start("checkpoint", f"{mount}/out", "--job", job))
                time.sleep(random.uniform(0, takes))
            said = [each.communicate()[0] for each in commands]
            if any(each.returncode == 0 for each in commands):
                saved += 1
                check = start("export", "model.safetensors", "--from", "server/out")
                refusal = check.communicate()[0]
                if check.returncode:
                    verdict.need("server/out" in refusal, refusal)
                    print(f"pair {saved}:", *said, "reading it:", refusal, sep="\n")
                    return True
                os.remove("model.safetensors")
            for name in os.listdir("server"):
                shutil.rmtree(f"server/{name}", ignore_errors=True)
        print(saved, "were saved, and all are whole")
        verdict.need(saved, "none was saved")
    return False


verdict.conclude(verdict.in_folder, main)
