"""A dense table must leave room for twice its weights, and is refused when it is declared. A
restore does not check that. So a table that a job refuses can be restored into it, with no warning,
and plain steps then take the server to 1.3 times its `memory_mb`. In a container the kernel would
kill it at each step. With --control the new job has three times the memory.
"""

import os
import re
import subprocess
import tempfile
import threading
from pathlib import Path

import numpy as np

import paceline

from verdict import CONTROL, conclude, need

TABLE_MB = 225
MEMORY_MB = 1800 if CONTROL else 600


def cli(job, *words):
    done = subprocess.run(["paceline", *words, "--job", job], capture_output=True, text=True)
    print("$ paceline", *words, "->", done.returncode, (done.stdout + done.stderr).strip())
    return done.returncode


def declare(worker):
    return worker.dense("w", size=TABLE_MB << 18, optimizer=paceline.SGD(lr=0.1))


def main():
    need(cli("large", "up", "--shards", "1", "--replicas", "1") == 0, "up")
    with paceline.connect("large") as worker:
        declare(worker)
    need(cli("large", "checkpoint", "saved") == cli("large", "down") == 0, "checkpoint")
    need(cli("job", "up", "--shards", "1", "--replicas", "1") == cli("job", "down") == 0, "up")
    file, line = Path("job/job.toml"), f"memory_mb = {MEMORY_MB}"
    text, found = re.subn(r"memory_mb = \d+", line, file.read_text())
    file.write_text(text if found else f"{text}\n[resources]\n{line}\n")
    need(cli("job", "up") == 0, "up")
    if cli("job", "restore", "saved") == 2:
        print("the checkpoint was refused, as is allowed")
        return False
    gradient, done = np.ones(TABLE_MB << 18, np.float32), []

    def train():
        with paceline.connect("job", host_group="off") as worker:
            table = declare(worker)
            for step, _ in worker.steps(range(12)):
                step.read({table: None})
                step.push({table: gradient}, copy=False)
        done.append(True)

    threads = [threading.Thread(target=train, daemon=True) for _ in range(2)]
    [thread.start() for thread in threads], [thread.join(60) for thread in threads]
    need(len(done) == 2, "the workers did not finish")
    status = paceline.status("job")
    (pid,) = [it["pid"] for it in status["nodes"] if it["role"] == "replica"]
    peak = int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10
    print(f"expected: within {MEMORY_MB} MB; seen: {peak} MB. Warnings: {status['warnings']}")
    return peak > 1.1 * MEMORY_MB


if __name__ == "__main__":
    os.chdir(tempfile.mkdtemp())
    conclude(main)
