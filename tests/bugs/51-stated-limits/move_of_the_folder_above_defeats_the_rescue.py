"""Root moves `run`, the folder above the running job `run/job1`, to another file system: a copy,
two more saved steps, and the deletion, which takes the replicas' hard links too. They must write
their files out all the same. The control moves only `run/job1`.

Promise: P1, P6, and `paceline down --help`
"""

import os
import shutil
import subprocess
import time
from pathlib import Path

import psutil

import paceline

import verdict


def cli(line):
    done = subprocess.run(["paceline", *line.split()], capture_output=True, text=True)
    print(line, done.returncode, done.stdout, done.stderr)
    return done.returncode == 0


def push():
    with paceline.connect("run/job1") as worker:
        worker.begin().push({worker.dense("t", size=1): [1]}).wait(120)


def main(folder):
    os.chdir(folder)
    os.mkdir("there")
    subprocess.run(["mount", "-t", "tmpfs", "none", "there"], check=True)
    verdict.need(cli("up --job run/job1 --shards 1"), "up")
    pids = Path("run/job1/run").glob("*.pid")
    nodes = [psutil.Process(int(file.read_text().split()[0])) for file in pids]
    push()
    subprocess.run(["cp", "-a", "run", "there/run"])  # The two halves of `mv`.
    time.sleep(0.5)
    push()
    push()
    shutil.rmtree("run/job1" if verdict.CONTROL else "run", ignore_errors=True)
    for _ in range(300):
        if sum(not it.parent.suffix for it in Path().glob("run/paceline-rescued-*/shard*")) == 3:
            break
        time.sleep(0.1)
    for node in nodes:
        if node.is_running():
            node.kill()
    psutil.wait_procs(nodes, timeout=60)
    cli("down --job there/run/job1") or cli("down --force --job there/run/job1")
    verdict.need(cli("up --job there/run/job1"), "up")
    steps = paceline.observe("there/run/job1").read({"t": None}, timeout=120)["t"][0]
    print(f"3 steps were acknowledged, and the job holds {steps:.0f}")
    return steps != 3


verdict.conclude(verdict.in_folder, main)
