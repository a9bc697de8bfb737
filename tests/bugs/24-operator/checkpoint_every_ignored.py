"""`up --checkpoint-every 1` on a running job in memory exits with 0 and changes nothing: the job
keeps its 600 s, so a power cut loses ten minutes where the operator asked for a second. With
--control the first `up` turns checkpoints off, so none are running at the second.
"""

import os
import subprocess
import tempfile
import time
from pathlib import Path

from verdict import CONTROL, conclude


def cli(*words):
    command = ["paceline", *words, "--job", "job"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120)
    print("$ paceline", *words, "->", done.returncode, (done.stdout + done.stderr).strip())
    return done.returncode


def newest():
    saved = Path("job/checkpoints").glob("checkpoint-" + "[0-9]" * 6)
    return max((int(path.name[-6:]) for path in saved), default=0)


def reaches(number, seconds):
    deadline = time.monotonic() + seconds
    while newest() < number and time.monotonic() < deadline:
        time.sleep(0.1)
    return newest() >= number


def main():
    first = ["--checkpoint-every", "0"] if CONTROL else []
    assert cli("up", "--shards", "1", "--durability", "memory", *first) == 0
    code = cli("up", "--checkpoint-every", "1")
    holds = code != 0 or reaches(4, 20)
    print("expected: a refusal, or a checkpoint about every second")
    print(f"seen:     `up` exits with {code}, and the newest checkpoint is number {newest()}")
    return 0 if holds else 1


if __name__ == "__main__":
    os.chdir(tempfile.mkdtemp())
    conclude(main)
