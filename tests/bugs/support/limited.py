"""A local job in the folder `job`, whose servers have a `memory_mb`.

Nothing enforces that limit, so scripts compare it with each replica's peak.
"""

import os
import re
import signal
import subprocess
from pathlib import Path

import paceline

import verdict

MEMORY_MB = 400


def cli(line, check=True):
    command = f"paceline {line} --job job --timeout 120".split()
    return subprocess.run(command, check=check).returncode


def set_memory(megabytes):
    file = Path("job/job.toml")
    file.write_text(re.sub(r"memory_mb = \d+", f"memory_mb = {megabytes}", file.read_text()))
    verdict.need(f"memory_mb = {megabytes}" in file.read_text(), "the limit")


def start(folder, options="--replicas 3"):
    os.chdir(folder)
    cli(f"up --shards 1 {options}")
    cli("set silent_timeout=120 idle_timeout=120 stuck_timeout=120")
    cli("down")
    set_memory(MEMORY_MB)
    cli("up")


def replicas():
    return [int(it.read_text().split()[0]) for it in sorted(Path("job/run").glob("shard*.pid"))]


def peak_of(pid):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10


def has_overrun(when):
    peaks = [peak_of(pid) for pid in replicas()]
    print(f"{when}, the replicas' peaks are {peaks} MB, of {MEMORY_MB}")
    return max(peaks) > MEMORY_MB


def overruns_now_or_at_replay():
    cli("table list")
    has = has_overrun("before a crash")
    pids = replicas()
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    verdict.wait_until(lambda: not any(Path(f"/proc/{pid}").exists() for pid in pids), "their end")
    cli("up")
    return has_overrun("after a restart") or has


def first_values(keys, table="rows"):
    with paceline.observe("job") as observer:
        return observer.read({table: keys}, timeout=120)[table][:, 0]


def refusal_of(ticket):
    """None if the step is saved."""
    try:
        ticket.wait(120)
    except paceline.PushRefused as error:
        return str(error)
    return None


def slow_checkpoint(micros_a_write):
    """Gives the command's process, once it is downloading."""
    writes = "write,pwrite64,writev,pwritev"
    slow = (
        f"strace -f -o /dev/null -e trace={writes} -e inject={writes}:delay_exit={micros_a_write}"
    )
    copy = subprocess.Popen(f"{slow} paceline checkpoint saved --job job --timeout 120".split())

    def is_downloading():
        return any(it.stat().st_size > 2e6 for it in Path().glob("saved*/*/shard*"))

    verdict.wait_until(lambda: copy.poll() is not None or is_downloading(), "the download")
    verdict.need(copy.poll() is None, "the checkpoint is under way")
    return copy
