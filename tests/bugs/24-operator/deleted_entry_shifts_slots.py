"""A replica is moved to a spare, and its `[[server]]` entry is then deleted from the job file. The
job starts with two slots, and leaves a good replica out, so the loss of one more stops it. With
--last the entry is the shard's last. With --control the spare's entry takes its place, as the
manual says. The job must survive that loss, if need be once the file is mended as it asks.
"""

# Variants: --last

import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import paceline

from verdict import CONTROL, conclude, need

RETIRED = "shard0-c" if "--last" in sys.argv else "shard0-a"


def cli(*words):
    done = subprocess.run(["paceline", *words, "--job", "job"], capture_output=True, text=True)
    print("$ paceline", *words, "->", done.returncode, (done.stdout + done.stderr).strip())
    return done


def rewrite(original, in_place):
    sections = re.split(r"(?m)^(?=\[)", original)
    old, new = (next(s for s in sections if f'"{name}"' in s) for name in (RETIRED, "spare0"))
    if in_place:
        sections.remove(new)
        sections[sections.index(old)] = new.replace("spare = true", "shard = 0")
    else:
        sections.remove(old)
    Path("job/job.toml").write_text("".join(sections))


def main():
    need(cli("up", "--shards", "1", "--spares", "1").returncode == 0, "up")
    need(cli("move", RETIRED).returncode == 0 and cli("down").returncode == 0, "the move")
    original = Path("job/job.toml").read_text()
    rewrite(original, in_place=CONTROL)
    up = subprocess.Popen(["paceline", "up", "--job", "job"])
    while up.poll() is None and "3 slots" not in paceline.status("job")["waiting_for"]:
        time.sleep(0.1)
    if up.poll():
        print("expected a job that says what its file lacks")
        return True
    if up.poll() is None:
        up.kill()
        need(cli("down").returncode == 0, "down")
        rewrite(original, in_place=True)
        need(cli("up").returncode == 0, "up from the mended file")
    spare = next(node for node in paceline.status("job")["nodes"] if node["name"] == "spare0")
    os.kill(spare["pid"], signal.SIGKILL)
    print("expected a job that goes on without one replica")
    return cli("mode", "2", "--timeout", "20").returncode != 0


if __name__ == "__main__":
    os.chdir(tempfile.mkdtemp())
    conclude(main)
