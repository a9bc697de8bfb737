"""Tables may take half of a server's memory, the rest is for pushes, snapshots and the log, and a
full memory stops nothing. With a dense SGD table at 75% of that limit and two workers, the server's
resident memory reaches one and a half times its `memory_mb`, with no fault and no warning. Where
that memory is a container's limit, the kernel would kill the server. With --control the server has
three times the memory.
"""

import re
import subprocess
import tempfile
import threading
from pathlib import Path

from verdict import CONTROL, conclude

TABLE_MB = 225


def main(job):
    import numpy as np

    import paceline

    memory_mb = 1800 if CONTROL else 600

    def cli(*words):
        return subprocess.run(["paceline", *words, "--job", job], check=True, capture_output=True)

    cli("up", "--shards", "1", "--replicas", "1")
    cli("down")
    text, line = Path(f"{job}/job.toml").read_text(), f"memory_mb = {memory_mb}"
    Path(f"{job}/job.toml").write_text(
        re.sub(r"memory_mb = \d+", line, text)
        if "memory_mb" in text
        else f"{text}\n[resources]\n{line}\n"
    )
    cli("up")
    gradient, done = np.ones(TABLE_MB << 18, np.float32), []

    def declare(worker):
        return worker.dense("w", size=len(gradient), optimizer=paceline.SGD(lr=0.1))

    try:
        with paceline.connect(job) as worker:
            declare(worker)
    except ValueError as refusal:
        print("the table was refused, as is allowed:", refusal)
        return 0

    def train():
        with paceline.connect(job, host_group="off") as worker:
            table = declare(worker)
            for step, _ in worker.steps(range(12)):
                step.read({table: None})
                step.push({table: gradient}, copy=False)
        done.append(True)

    threads = [threading.Thread(target=train, daemon=True) for _ in range(2)]
    [thread.start() for thread in threads], [thread.join(50) for thread in threads]
    if len(done) < 2:
        return 2
    status = paceline.status(job)
    (pid,) = [it["pid"] for it in status["nodes"] if it["role"] == "replica"]
    peak = int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10
    print(
        f"a table of {TABLE_MB} MB. Expected: the server stays within its {memory_mb} MB; "
        f"seen: a peak of {peak} MB. Warnings: {status['warnings']}"
    )
    return int(peak > 1.1 * memory_mb)


if __name__ == "__main__":
    folder = tempfile.mkdtemp()
    conclude(main, f"{folder}/job")
