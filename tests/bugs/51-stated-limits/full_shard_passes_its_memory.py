"""A server has `memory_mb = 400`, and its shard is nearly full. All rows change while a checkpoint
downloads its image. The server must keep its limit, so the checkpoint loses the image and says why.
The control takes no checkpoint.

Promise: docs/promises.md: memory is bounded
"""

import contextlib
import itertools
import os
import re
import signal
import subprocess
from pathlib import Path

import numpy as np

import paceline

import verdict

MEMORY_MB, ROWS, DIM = 400, 2000, 250


def cli(line):
    subprocess.run(f"paceline {line} --job job --timeout 120".split(), check=True)


def main(folder):
    def push(part):
        worker.begin().push({table: (np.arange(ROWS) + part * ROWS, ones)}).wait(120)

    def is_downloading():
        return any(it.stat().st_size > 2e6 for it in Path().glob("saved*/*/shard*"))

    os.chdir(folder)
    cli("up --shards 1 --replicas 1")
    cli("set silent_timeout=60 idle_timeout=60")
    cli("down")
    file = Path("job/job.toml")
    file.write_text(re.sub(r"memory_mb = \d+", f"memory_mb = {MEMORY_MB}", file.read_text()))
    verdict.need(f"memory_mb = {MEMORY_MB}" in file.read_text(), "the limit")
    cli("up")
    worker = paceline.connect("job")
    table, ones = worker.sparse("rows", DIM), np.ones((ROWS, DIM), np.float32)
    with contextlib.suppress(paceline.PushRefused):
        for parts in itertools.count():
            push(parts)
    if not verdict.CONTROL:
        writes = "write,pwrite64,writev,pwritev"
        slow = f"strace -f -o /dev/null -e trace={writes} -e inject={writes}:delay_exit=20000"
        copy = subprocess.Popen(
            f"{slow} paceline checkpoint saved --job job --timeout 120".split(),
            start_new_session=True,
            stderr=subprocess.PIPE,
        )
        verdict.wait_until(lambda: copy.poll() is not None or is_downloading(), "the download")
        verdict.need(copy.poll() is None, "the checkpoint is under way")
        os.killpg(copy.pid, signal.SIGSTOP)  # Its destination hangs.
    for part in range(parts):
        push(part)
    pid = next(Path().glob("job/run/shard*.pid")).read_text().split()[0]
    peak = int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10
    print(f"the server's peak is {peak} MB, with {parts * ROWS} rows")
    if verdict.CONTROL or peak > MEMORY_MB:
        return peak > MEMORY_MB
    os.killpg(copy.pid, signal.SIGCONT)
    said = copy.communicate(timeout=300)[1].decode()
    print(said)
    return "memory_mb" not in said or copy.returncode != 0  # Its next attempt meets no steps.


verdict.conclude(verdict.in_folder, main)
