"""`mv` to another file system copies a running job's folder, and then deletes it. The steps that
are acknowledged in between must outlast a kill of the old processes. With --user, `mv` has only the
owner's rights, so it must fail and delete nothing. With --delete, the folder is only deleted, and
none of its data may come back. The control stops the job first.

Promise: P1 and P6 (docs/promises.md)
"""
# Variants: --user --delete

import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil

import paceline

import verdict

AS_USER = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
MOVE = ["mv", "here/job", "there/job"]


def cli(line):
    subprocess.run(["paceline", *line.split(), "--timeout", "120"], check=True)


def push(job="here/job"):
    with paceline.connect(job) as worker:
        worker.begin().push({worker.dense("t", size=1): [1]}).wait(120)


def held(job):
    return paceline.observe(job).read({"t": None}, timeout=120)["t"][0]


def tell(nodes, number):
    for node in nodes:
        node.send_signal(number)


def move_amid_a_step(nodes):
    """The new folder gets data from before the last step, as if `mv` had copied that first."""
    tell(nodes, signal.SIGSTOP)  # So that no file is torn in the copy.
    subprocess.run(["cp", "-a", "here/job", "there/early"], check=True)
    tell(nodes, signal.SIGCONT)
    push()
    tell(nodes, signal.SIGSTOP)
    subprocess.run(MOVE, check=True)
    tell(nodes, signal.SIGCONT)
    shutil.rmtree("there/job/data")
    os.rename("there/early/data", "there/job/data")


def main(folder):
    os.chdir(folder)
    for place in "here", "there":
        os.mkdir(place)
    subprocess.run(["mount", "-t", "tmpfs", "none", "there"], check=True)
    cli("up --job here/job --shards 1")
    cli("set --job here/job silent_timeout=60 idle_timeout=60")
    pids = Path("here/job/run").glob("*.pid")
    nodes = [psutil.Process(int(file.read_text().split()[0])) for file in pids]
    push()
    if verdict.CONTROL:
        push()
        cli("down --job here/job")
        subprocess.run([*AS_USER, *MOVE], check=True)
    elif "--user" in sys.argv:
        ran = subprocess.run([*AS_USER, *MOVE], capture_output=True, text=True)
        print(ran)
        if ran.returncode == 0 or "run-paceline-down-before-you-move-this" not in ran.stderr:
            return True
        push()
        return held("here/job") != 2
    elif "--delete" in sys.argv:
        shutil.rmtree("here/job")
        time.sleep(2)
        return os.listdir("here") != []
    else:
        move_amid_a_step(nodes)
        rescued = "paceline-rescued-*/shard0-?"
        verdict.wait_until(lambda: len([*Path("here").glob(rescued)]) == 3, "the rescue", 30)
        tell(nodes, signal.SIGKILL)
        psutil.wait_procs(nodes, timeout=120)
    cli("up --job there/job")
    steps = held("there/job")
    print(f"2 steps were acknowledged, and the job holds {steps:.0f}")
    return steps != 2 or os.listdir("here") != []


verdict.conclude(verdict.in_folder, main)
