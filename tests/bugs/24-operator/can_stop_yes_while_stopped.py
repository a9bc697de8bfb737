"""While shard 1 has no majority, `can-stop` answers "Yes: the job would go on" for a replica of
shard 0, and `--wait` returns at once. So the documented loop restarts hosts in the middle of an
outage. With --control shard 1 keeps its majority, and Yes is true.
"""

import os
import signal
import subprocess
import tempfile
import time

import paceline

from verdict import CONTROL, conclude


def cli(*words):
    command = ["paceline", *words, "--job", "job"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120)
    print("$ paceline", *words, "->", done.returncode, (done.stdout + done.stderr).strip())
    return done.returncode


def main():
    control = CONTROL
    assert cli("up") == 0
    for node in paceline.status("job")["nodes"]:
        if node["name"] == "shard1-c" or (node["name"] == "shard1-b" and not control):
            os.kill(node["pid"], signal.SIGKILL)
    deadline = time.monotonic() + 30
    while paceline.status("job")["can_commit"] != control:
        assert time.monotonic() < deadline
    says_yes = cli("can-stop", "shard0-a") == 0
    goes_on = cli("mode", "3", "--timeout", "5") == 0
    print("expected: Yes only if the job commits")
    print(f"seen:     it says Yes: {says_yes}; the job commits: {goes_on}")
    return 0 if says_yes == goes_on else 1


if __name__ == "__main__":
    os.chdir(tempfile.mkdtemp())
    conclude(main)
