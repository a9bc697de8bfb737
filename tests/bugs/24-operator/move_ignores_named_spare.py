"""While a slot is on its way to spare0, the operator asks for `move --to spare1`. The command exits
with 0, though the slot goes to spare0 and spare1 gets nothing. With --control there is no first
move.
"""

import os
import subprocess
import tempfile

import paceline

from verdict import CONTROL, conclude


def cli(*words):
    command = ["paceline", *words, "--job", "job"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120)
    print("$ paceline", *words, "->", done.returncode, (done.stdout + done.stderr).strip())
    return done.returncode


def holders():
    return [node["name"] for node in paceline.status("job")["nodes"] if node["shard"] == 0]


def main():
    assert cli("up", "--shards=1", "--replicas=1", "--spares=2") == 0
    with paceline.connect("job") as worker:
        worker.dense("t", 100_000_000)  # So that a move takes a moment.
    if not CONTROL:
        subprocess.Popen(["paceline", "move", "shard0-a", "--to", "spare0", "--job", "job"])
        while "spare0" not in holders():
            pass
    code = cli("move", "shard0-a", "--to", "spare1")
    print("expected: a refusal, or spare1 holds the slot")
    print(f"seen:     exit code {code}, and the slot is held by {holders()}")
    return 0 if code == 2 or holders() == ["spare1"] else 1


if __name__ == "__main__":
    os.chdir(tempfile.mkdtemp())
    conclude(main)
