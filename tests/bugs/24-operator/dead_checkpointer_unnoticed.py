"""The checkpointer of a supervised job in memory is killed, as by the kernel when memory is short.
Nothing starts it again and `status` has no warning, so the job runs on with no checkpoints, and
a power cut then loses all since. With --control it is not killed.
"""

import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import paceline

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
    options = "--shards=1", "--durability=memory", "--supervise", "--checkpoint-every=1"
    assert cli("up", *options) == 0
    assert reaches(2, 30)
    if not CONTROL:
        os.kill(int(Path("job/run/_checkpointer.pid").read_text().split()[0]), signal.SIGKILL)
    before = newest()
    goes_on = reaches(before + 3, 20)
    warnings = paceline.status("job")["warnings"]
    print("expected: checkpoints go on every second, or `status` warns")
    print(f"seen:     {newest() - before} more checkpoints, and the warnings {warnings}")
    return 0 if goes_on or any("checkpoint" in warning for warning in warnings) else 1


if __name__ == "__main__":
    os.chdir(tempfile.mkdtemp())
    conclude(main)
