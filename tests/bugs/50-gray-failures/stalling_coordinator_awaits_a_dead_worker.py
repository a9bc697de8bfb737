"""A job's only coordinator runs for 0.8 s in every 2. A worker is killed, and is never declared
dead. In the control the coordinator does not stall.

With --long it runs for 3 s in every 6. The job's etcd is the operator's, so each such stall
begins a generation.
Promise: docs/promises.md: a silent worker is dead after `idle_timeout` if nobody waits for it
"""

# Variants: --long
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import paceline

from verdict import CONTROL, conclude, in_folder, wait_until

STALL, RUN = (3, 3) if "--long" in sys.argv else (1.2, 0.8)
WORKER = """
import paceline, time
worker = paceline.connect("job", name="lost")
table = worker.dense("t", size=1)
worker.begin().push({table: [1.0]}).wait()
print(flush=True)
time.sleep(600)
"""
ETCD = """paceline-etcd --listen-client-urls=http://127.0.0.1:7002
--advertise-client-urls=http://127.0.0.1:7002 --listen-peer-urls=http://127.0.0.1:7003
--initial-advertise-peer-urls=http://127.0.0.1:7003 --initial-cluster=default=http://127.0.0.1:7003
"""
JOB_FILE = f"""
format = 1
id = "stalls"
secret = "{"ab" * 32}"
etcd.endpoints = ["http://127.0.0.1:7002"]
coordinator = [{{name = "coordinator0", address = "127.0.0.1:7000"}}]
server = [{{name = "shard0", address = "127.0.0.1:7001", shard = 0, data_dir = "shard0"}}]
"""


def cli(*words):
    subprocess.run(["paceline", *words, "--job", "job"], check=True, stdout=subprocess.DEVNULL)


def start_node(role, name):
    return subprocess.Popen(["paceline", role, "--job", "job", "--name", name])


def start_coordinator():
    Path("job").mkdir()
    Path("job/job.toml").write_text(JOB_FILE)
    subprocess.Popen(ETCD.split(), stderr=subprocess.DEVNULL)
    start_node("server", "shard0")
    coordinator = start_node("coordinator", "coordinator0")
    cli("found")
    return coordinator.pid


def is_dead():
    return any(it["state"] == "dead" for it in paceline.status("job")["workers"])


def main(folder):
    os.chdir(folder)
    os.environ["PATH"] = f"{Path(paceline.__file__).parent}/bin:{os.environ['PATH']}"
    coordinator = start_coordinator()
    worker = subprocess.Popen([sys.executable, "-c", WORKER], stdout=subprocess.PIPE)
    wait_until(worker.stdout.readline, "a first step")
    cli("set", "idle_timeout=4")
    worker.kill()
    for turn in range(int(30 / RUN)):
        os.kill(coordinator, signal.SIGCONT if CONTROL else signal.SIGSTOP)
        time.sleep(STALL)
        os.kill(coordinator, signal.SIGCONT)
        due = time.monotonic() + RUN
        time.sleep(RUN / 2)
        if is_dead():
            print(f"dead after {turn + 1} stalls")
            return False
        time.sleep(max(due - time.monotonic(), 0))
    print("the coordinator has run for 30 s, and the worker still counts as alive")
    return True


conclude(in_folder, main)
