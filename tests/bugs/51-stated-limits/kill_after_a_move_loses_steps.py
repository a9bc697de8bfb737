"""`mv` to another file system copies a running job's folder, and then deletes it. If the old
processes are then killed, the steps that were acknowledged in between are gone. The control saves
none in between.

Promise: P1 and P6 (docs/promises.md)
"""
# Open: lost data.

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
    tell_nodes(signal.SIGSTOP)  # So that no file is torn in the copy.
    subprocess.run(["cp", "-a", "job", "moved"], check=True)
    tell_nodes(signal.SIGCONT)
    if not verdict.CONTROL:
        push()
    tell_nodes(signal.SIGSTOP)
    shutil.rmtree("job")
    old = [psutil.Process(pid) for pid in pids]
    tell_nodes(signal.SIGKILL)
    psutil.wait_procs(old, timeout=120)
    cli("down --force --job moved")
    cli("up --job moved")
    saved = 1 if verdict.CONTROL else 2
    held = paceline.observe("moved").read({"t": None}, timeout=120)["t"][0]
    print(f"{saved} steps were acknowledged, and the job holds {held:.0f}")
    return held != saved


verdict.conclude(verdict.in_folder, main)
