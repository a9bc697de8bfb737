"""Root moves a running job to another file system. `mv` copies the data first, a step is saved, and
the replicas do not run again from then until they are killed. The step must be in the new folder.
The control stops the job first.

Promise: P1 and P6 (docs/promises.md)
"""
# Open: the replicas need a moment between the copy of `run` and their end.

import os
import shutil
import signal
import subprocess
from pathlib import Path

import psutil

import paceline

import verdict


def cli(line):
    subprocess.run(["paceline", *line.split(), "--timeout", "120"], check=True)


def push():
    with paceline.connect("job") as worker:
        worker.begin().push({worker.dense("t", size=1): [1]}).wait(120)


def main(folder):
    def tell_nodes(number):
        for pid in pids:
            os.kill(pid, number)

    os.chdir(folder)
    cli("up --job job --shards 1")
    cli("set --job job silent_timeout=60 idle_timeout=60")
    pids = [int(file.read_text().split()[0]) for file in Path("job/run").glob("*.pid")]
    push()
    old = [psutil.Process(pid) for pid in pids]
    if verdict.CONTROL:
        cli("down --job job")
        pids = old = []
    tell_nodes(signal.SIGSTOP)  # So that no file is torn in the copy.
    subprocess.run(["cp", "-a", "job/data", "early"], check=True)
    tell_nodes(signal.SIGCONT)
    if not verdict.CONTROL:
        push()
    tell_nodes(signal.SIGSTOP)
    subprocess.run(["cp", "-a", "job", "moved"], check=True)
    shutil.rmtree("moved/data")
    os.rename("early", "moved/data")  # As if `mv` had copied that first.
    shutil.rmtree("job")
    tell_nodes(signal.SIGKILL)
    psutil.wait_procs(old, timeout=120)
    cli("down --force --job moved")
    cli("up --job moved")
    return paceline.observe("moved").read({"t": None}, timeout=120)["t"][0] != (
        1 if verdict.CONTROL else 2
    )


verdict.conclude(verdict.in_folder, main)
