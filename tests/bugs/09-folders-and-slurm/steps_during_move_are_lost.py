"""`mv` to another file system copies a running job's folder, and then deletes it. Steps that are
saved in between are in no file afterwards. `up` and `down` say so, but cannot bring them back. The
control saves none in between.
"""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import numpy as np

import paceline

from verdict import CONTROL, conclude, in_folder, need


def run(*arguments):
    return subprocess.run(["paceline", *arguments], timeout=200).returncode


def push(job):
    with paceline.connect(job, timeout=60) as worker:
        worker.begin().push({worker.dense("t", size=4): np.ones(4)}).wait(60)


def signal_nodes(folder, number):
    for file in Path(folder, "run").glob("*.pid"):
        os.kill(int(file.read_text().split()[0]), number)


def main(root):
    job, moved = f"{root}/job", f"{root}/moved"
    need(run("up", "--job", job, "--shards", "1") == 0, "up")
    push(job)
    signal_nodes(job, signal.SIGSTOP)  # So that no file is torn in the copy.
    subprocess.run(["cp", "-a", job, moved], check=True)
    signal_nodes(job, signal.SIGCONT)
    if not CONTROL:
        push(job)
    signal_nodes(job, signal.SIGSTOP)
    shutil.rmtree(job)
    signal_nodes(moved, signal.SIGCONT)
    need(run("down", "--force", "--job", moved) == 0, "down")
    need(run("up", "--job", moved) == 0, "up after the move")
    saved = 1 if CONTROL else 2
    seen = paceline.observe(moved).read({"t": None}, timeout=60)["t"][0]
    print(f"expected: {saved} steps\nseen: {seen:.0f}")
    return seen != saved


if __name__ == "__main__":
    conclude(in_folder, main)
