"""Two replicas of a shard lose their disks while the third is behind, and etcd runs on. `go-on`
neither goes on from the third disk nor refuses: it times out, and `status` says only that all three
are "catching up" and to restore a checkpoint. An operator who obeys gives up a whole copy. With
--control all nodes are first stopped and started, and the same `go-on` works on the same disks.
"""

# Open: only a recovery without etcd's record gives up disks.

import json
import subprocess
import time

import psutil

import paceline

from rig import CLI, sh
from verdict import CONTROL, conclude, in_folder


def main(folder):
    job = f"{folder}/job"

    def cli(*words):
        done = subprocess.run([CLI, *words, "--job", job], capture_output=True, text=True)
        return done.returncode, done.stdout, done.stderr

    def kill(*names):
        found = [it for it in psutil.process_iter() if set(names) & set(it.cmdline())]
        assert len(found) == len(names)
        [it.kill() for it in found]
        time.sleep(1)

    def train():
        with paceline.connect(job) as worker:
            worker.dense("t", 1)
            for _ in range(20):
                worker.begin().push({"t": [1]}).wait()

    sh(f"{CLI} up --job {job} --shards 1")
    train()
    time.sleep(1)
    kill("shard0-c")
    train()
    kill("shard0-a", "shard0-b")
    sh(f"rm -r {job}/data/shard0-[ab]")
    if CONTROL:
        cli("down")
    cli("up", "--timeout", "15")
    waits = json.loads(cli("status", "--json")[1])["waiting_for"]
    code, *said = cli("go-on", "--timeout", "25")
    print("status:", waits, "\ngo-on:", code, *said)
    return code == 1


conclude(in_folder, main)
