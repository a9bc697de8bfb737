"""A job trains a dense model of 60 MB, of the 100 that are allowed. A backup that was away is
killed a few times while it takes a peer's image, and is started again. Both peers keep an abandoned
image for a minute, and each new one gives way to it. So the backup frees its tables, fails and
reloads its disk again and again, while the shard has two replicas. With --control the first rebuild
is left to end.
"""

import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import numpy as np

import paceline

from verdict import CONTROL, conclude, need

SIZE = 500_000


def cli(*words):
    done = subprocess.run(["paceline", *words, "--job", "job"], capture_output=True, text=True)
    need(done.returncode == 0, done.stderr)


def replicas():
    return [node for node in paceline.status("job")["nodes"] if node["role"] == "replica"]


def main():
    os.chdir(tempfile.mkdtemp())
    subprocess.run(["mount", "-t", "tmpfs", "-osize=2000m", "-", os.getcwd()], check=True)
    os.chdir(os.getcwd())
    cli("up", "--shards", "1")
    cli("down")
    file = Path("job/job.toml")
    file.write_text(file.read_text().replace("memory_mb = 0", "memory_mb = 200"))
    cli("up")
    worker = paceline.connect("job")
    adam = paceline.Adam(lr=0.1)
    parts = [worker.dense(f"part{n}", SIZE, optimizer=adam) for n in range(10)]
    ones = np.ones(SIZE, np.float32)

    def train(steps, pause=0, update=None):
        for _ in range(steps):
            worker.begin(60).push(update or {parts[0]: ones}).wait(60)
            time.sleep(pause)

    train(5)
    backup = next(node for node in replicas() if not node["leader"])
    log = Path(f"job/logs/{backup['name']}.log")
    os.kill(backup["pid"], signal.SIGKILL)
    train(400)
    shutil.copytree(backup["data_dir"], "old")
    small = {worker.dense("small", 10): ones[:10]}
    threading.Thread(target=train, args=(10**9, 0.01, small), daemon=True).start()
    up = threading.Thread(target=cli, args=("up",))
    for _ in range(0 if CONTROL else 4):
        node = subprocess.Popen(
            ["paceline", "server", "--name", backup["name"], "--job", "job"],
            stderr=subprocess.PIPE,
            text=True,
        )
        need(any("rebuilding from" in line for line in node.stderr), "it is rebuilt")
        time.sleep(0.015)
        node.kill()
        node.wait()
        # Even if the kill came too late, its next start needs an image.
        shutil.rmtree(backup["data_dir"])
        shutil.copytree("old", backup["data_dir"])
    began = time.monotonic()
    up.start()
    while "caught up after rebuilding" not in log.read_text():
        need(time.monotonic() - began < 200, "it ever catches up")
        time.sleep(0.1)
    text = log.read_text()
    tries = text.count("rebuilding from")
    print(
        f"expected: one rebuild. Seen: {tries}, with {text.count('starting again')} restarts, "
        f"in {time.monotonic() - began:.1f} s"
    )
    return tries > 3


if __name__ == "__main__":
    conclude(main)
