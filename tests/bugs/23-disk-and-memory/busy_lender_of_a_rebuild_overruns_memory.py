"""A shard is full, and a backup comes back with an empty disk. It gets only moments to run, while a
worker trains all the rows, until `status` says that a peer waits for it. That peer must keep its
memory, and no step may be lost. In the control the backup runs freely.

Promise: docs/flow-control.md#copies
"""

import os
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

import limited
import numpy as np

import paceline

import verdict

ROWS, DIM, PARTS = 12_000, 250, 16


def status():
    return subprocess.getoutput("paceline status --job job")


def main(folder):
    def train(passes):
        for part in [*range(PARTS)] * passes:
            worker.begin(timeout=300).push({table: (keys + part * ROWS, ones)}).wait(300)

    def hold_back(pid):
        while not is_said.wait(0.3):
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.002)
            os.kill(pid, signal.SIGSTOP)
        os.kill(pid, signal.SIGCONT)

    limited.start(folder)
    worker = paceline.connect("job")
    table = worker.sparse("rows", DIM)
    keys, ones = np.arange(ROWS), np.ones((ROWS, DIM), np.float32)
    train(7)  # Snapshots take the place of the first rounds.
    nodes = paceline.status("job")["nodes"]
    backup = next(it for it in nodes if it["role"] == "replica" and not it["leader"])
    os.kill(backup["pid"], signal.SIGKILL)
    verdict.wait_until(lambda: not Path(f"/proc/{backup['pid']}").exists(), "its end")
    shutil.rmtree(backup["data_dir"])
    up = subprocess.Popen(["paceline", "up", "--job", "job", "--timeout", "300"])
    log, is_said = Path(f"job/logs/{backup['name']}.log"), threading.Event()
    while "rebuilding from" not in log.read_text():
        time.sleep(0.002)
    trainer = threading.Thread(target=train, args=[1])
    if not verdict.CONTROL:
        pid = int(Path(f"job/run/{backup['name']}.pid").read_text().split()[0])
        os.kill(pid, signal.SIGSTOP)
        threading.Thread(target=hold_back, args=[pid]).start()
    trainer.start()
    while trainer.is_alive() and "until it has sent its tables to a peer" not in status():
        time.sleep(0.1)
    print("the training was held up:", trainer.is_alive())
    is_said.set()
    trainer.join()
    verdict.need(up.wait() == 0, "the rebuild")
    return limited.has_overrun("afterwards") or any(limited.first_values(keys * PARTS) != 8)


verdict.conclude(verdict.in_folder, main)
