"""A replica of a local cluster is moved to a spare, and the job file is edited as docs/deploy.md
says: the newcomer's entry takes the old one's place. `down` then prints "is down" and leaves the
old server running, and no later `down` stops it either. With --control the job file is left as
it is.
"""

import os
import re
import subprocess
import tempfile
from pathlib import Path

import psutil

import paceline

from verdict import CONTROL, conclude


def cli(*words):
    command = ["paceline", *words, "--job", "job"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120)
    print("$ paceline", *words, "->", done.returncode, (done.stdout + done.stderr).strip())
    return done.returncode


def put_newcomer_in_place():
    file = Path("job/job.toml")
    sections = re.split(r"(?m)^(?=\[)", file.read_text())
    old, new = (next(s for s in sections if f'"{name}"' in s) for name in ("shard0-c", "spare0"))
    sections.remove(new)
    sections[sections.index(old)] = new.replace("spare = true", "shard = 0")
    file.write_text("".join(sections))


def main():
    assert cli("up", "--shards", "1", "--spares", "1") == 0
    assert cli("move", "shard0-c") == 0
    nodes = {node["name"]: psutil.Process(node["pid"]) for node in paceline.status("job")["nodes"]}
    if not CONTROL:
        put_newcomer_in_place()
    code = cli("down")
    left = [name for name, it in nodes.items() if it.is_running() and it.status() != "zombie"]
    for name in left:
        nodes[name].kill()
    print("expected: `down` stops every node")
    print(f"seen:     it exits with {code}, and these still run: {left}")
    return 1 if left and code == 0 else 0


if __name__ == "__main__":
    os.chdir(tempfile.mkdtemp())
    conclude(main)
