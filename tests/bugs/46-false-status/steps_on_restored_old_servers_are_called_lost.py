"""The old servers and etcd come back from a backup of before a reshard, and save a step. When the
new servers return, the job stops. `status` must say where that step is, and its advice must keep
it. In the control the old servers save no step, and the job goes on with the new ones.

Promise: docs/resharding.md (On several hosts)
"""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import paceline

import verdict


def cli(line, check=True):
    command = f"paceline {line} --job job".split()
    done = subprocess.run(command, check=check, capture_output=True, text=True)
    return done.stdout + done.stderr


def add(value):
    with paceline.connect("job") as worker:
        worker.begin().push({worker.dense("t", size=1): [value]}).wait(120)


def main(folder):
    def start_new_servers():
        names = [f"shard{shard}-{letter}.1" for shard in (0, 1) for letter in "abc"]
        command = ["paceline", "server", "--job", "job/later.toml", "--name"]
        return [subprocess.Popen([*command, it], stderr=subprocess.DEVNULL) for it in names]

    os.chdir(folder)
    cli("up --shards 1")
    add(1)
    cli("down")
    shutil.copytree("job/data", "backup")
    before = Path("job/job.toml").read_text()
    cli("up")
    cli("reshard 2")
    add(1000)
    cli("down")
    shutil.copy("job/job.toml", "job/later.toml")
    Path("job/job.toml").write_text(before)
    for name in os.listdir("backup"):
        shutil.rmtree(f"job/data/{name}", ignore_errors=True)
        shutil.copytree(f"backup/{name}", f"job/data/{name}")
    if verdict.CONTROL:
        cli("up")
        start_new_servers()
        verdict.wait_until(lambda: "shard1-a.1" in cli("status", check=False), "the new servers")
        return paceline.observe("job").read({"t": None}, timeout=30)["t"][0] != 1001
    cli("up")
    add(1)
    servers = start_new_servers()
    said = []

    def names_histories():
        said.append(cli("status", check=False))
        return "history" in said[-1]

    verdict.wait_until(names_histories, "the job to stop")
    print(said[-1])
    for server in servers:
        server.kill()
    for file in Path("job/run").glob("coordinator*.pid"):
        os.kill(int(file.read_text().split()[0]), signal.SIGKILL)
    time.sleep(1)
    cli("up")
    held = paceline.observe("job").read({"t": None}, timeout=120)["t"][0]
    print("the old servers hold", held)
    return "servers from before the reshard" not in said[-1] or held != 2


verdict.conclude(verdict.in_folder, main)
