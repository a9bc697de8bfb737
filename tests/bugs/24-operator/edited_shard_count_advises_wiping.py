"""A shard's entries are deleted from a stopped job's file, or with --more those of a new shard are
added. Every replica then stops with "Give it an empty folder", and following that loses the model.
The message must name the shard count, and putting the file back must lose nothing. In the control
the file is not edited.

Promise: README.md: the number of shards is fixed. To change it, checkpoint and restore
"""
# Variants: --more --memory

import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np

import paceline

from verdict import CONTROL, conclude, need

KEYS = np.arange(100, dtype=np.uint64)


def cli(*words):
    done = subprocess.run(["paceline", *words, "--job", "job"], capture_output=True, text=True)
    print("$ paceline", *words, "->", done.returncode, (done.stdout + done.stderr).strip())
    return done


def edited(text):
    parts = re.split(r"(?m)^(?=\[)", text)
    if "--more" not in sys.argv:
        return "".join(it for it in parts if "shard = 1" not in it)
    last = "".join(it for it in parts if "shard = 1" in it)
    return text + last.replace("shard = 1", "shard = 2").replace("shard1", "shard2").replace(
        ":120", ":130"
    )


def rows():
    with paceline.observe("job") as observer:
        return observer.read({"t": KEYS})["t"]


def main():
    durability = "memory" if "--memory" in sys.argv else "disk"
    need(cli("up", "--shards", "2", "--durability", durability).returncode == 0, "up")
    with paceline.connect("job", name="w") as worker:
        table = worker.sparse("t", dim=1, optimizer=paceline.SGD(lr=1.0))
        for _, step in zip(range(3), worker.steps(), strict=False):
            step.push({table: (KEYS, np.ones((100, 1), np.float32))}, examples=1).wait()
    before = rows()
    need(before.all(), "it has trained")
    need(cli("down").returncode == 0, "down")

    file = Path("job/job.toml")
    original = file.read_text()
    if not CONTROL:
        file.write_text(edited(original))
        said = cli("up").stderr
        if "empty folder" in said or "made with 2 shards" not in said:
            return True
        cli("down")
        file.write_text(original)
    need(cli("up").returncode == 0, "up with the first file")
    return not np.array_equal(rows(), before)


if __name__ == "__main__":
    os.chdir(tempfile.mkdtemp())
    conclude(main)
