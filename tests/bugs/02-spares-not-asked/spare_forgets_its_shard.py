"""C14: a spare that has set files aside forgets its shard, and recovery takes it for empty.

`SetAside` also moves the spare's `shard` file. The spare copies its shard afresh and holds every
later step, but at its next start it offers itself as unused, and nobody waits for it. With
`--damaged`, one byte of that file is damaged instead.
"""
# Variants: --damaged

import json
import os
import select
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

import paceline

import verdict

DAMAGED = "--damaged" in sys.argv
SPARE = Path("job/data/spare0")


def cli(*arguments, check=True):
    command = ["paceline", *map(str, arguments), "--job", "job"]
    return subprocess.run(command, check=check, capture_output=True, text=True)


def push(n):
    with paceline.connect("job", timeout=60) as worker:
        table = worker.dense("t", size=10)
        for _ in range(n):
            worker.begin().push({table: np.ones(10)}).wait(60)


def wait_for(condition, failure):
    deadline = time.monotonic() + 120
    while not condition():
        verdict.need(time.monotonic() < deadline, failure)
        time.sleep(0.1)


def spare_holds_everything():
    status = json.loads(cli("status", "--json", check=False).stdout)
    spare = next(node for node in status["nodes"] if node["name"] == "spare0")
    return status["can_commit"] and spare["state"] == "ok" and spare["version"] == status["version"]


def put_back(backup, names):
    for name in names:
        shutil.rmtree(f"job/data/{name}")
        shutil.copytree(f"{backup}/{name}", f"job/data/{name}")


def back_up(name):
    cli("down")
    shutil.copytree("job/data", name)


def set_files_aside():
    """The job goes on from old disks, and then the spare's own disk comes back."""
    back_up("monday")
    cli("up")
    push(5)
    back_up("tuesday")
    put_back("monday", os.listdir("monday"))
    cli("up")
    push(1)
    spare = os.pidfd_open(int(Path("job/run/spare0.pid").read_text().split()[0]))
    signal.pidfd_send_signal(spare, signal.SIGKILL)
    select.select([spare], [], [])
    put_back("monday" if verdict.CONTROL else "tuesday", ["spare0"])
    cli("up")
    wait_for(lambda: verdict.CONTROL or list(SPARE.glob("set-aside-*")), "nothing was set aside")


def main(folder):
    os.chdir(folder)
    cli("up", "--shards", 1, "--spares", 1)
    push(10)
    back_up("sunday")
    cli("up")
    cli("move", "shard0-a")
    if DAMAGED:
        push(1)
    else:
        set_files_aside()
    push(39)
    wait_for(spare_holds_everything, "the spare does not catch up")
    cli("down")
    print("the spare's folder:", sorted(os.listdir(SPARE)))
    if DAMAGED and not verdict.CONTROL:
        (SPARE / "shard").write_bytes(b"?" + (SPARE / "shard").read_bytes()[1:])
    put_back("sunday", set(os.listdir("sunday")) - {"spare0"})
    if cli("up", "--timeout", 20, check=False).returncode != 0:
        print("the job waits:", cli("status", check=False).stdout.splitlines()[0])
        return False
    value = paceline.observe("job").read({"t": None}, timeout=20)["t"][0]
    print(f"50 steps were acknowledged, and the job goes on with {value:.0f}")
    return value != 50


verdict.conclude(verdict.in_folder, main)
