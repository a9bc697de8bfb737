"""Two replicas of a shard lose their disks while the third is behind, and etcd runs on. `status`
must name `go-on`, which goes on from the third and says what it gives up. With --two-shards nothing
can go on, and it must say so at once. The control first stops and starts all nodes.

Promise: docs/runbook.md (Going on without a machine)
"""

# Variants: --two-shards
import json
import subprocess
import sys
import time

import psutil

import paceline

from rig import CLI, sh
from verdict import CONTROL, conclude, in_folder

SHARDS = 2 if "--two-shards" in sys.argv else 1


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

    sh(f"{CLI} up --job {job} --shards {SHARDS}")
    train()
    time.sleep(1)
    kill("shard0-c")
    train()
    kill("shard0-a", "shard0-b")
    sh(f"rm -r {job}/data/shard0-[ab]")
    if CONTROL:
        cli("down")
    cli("up", "--timeout", "6")
    waits = json.loads(cli("status", "--json")[1])["waiting_for"]
    code, *said = cli("go-on", "--timeout", "25")
    print("status:", waits, "\ngo-on:", code, *said)
    if SHARDS == 2:
        return "would still wait" not in said[1] or "restore a checkpoint" not in said[1]
    if code != 0 or "go-on" not in waits or "This gives up the versions up to" not in said[0]:
        return True
    train()
    return paceline.observe(job).read({"t": None})["t"][0] != 40


conclude(in_folder, main)
