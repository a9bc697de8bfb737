"""SIGKILL reaches `up` after it has made a node's process, and before a pid file names that.
`down` then cannot stop that node, and `up` fails until somebody kills it. To hold `up` just there,
the draft of the pid file is a pipe. With --control `up` is killed once it has started every node.
"""

import os
import subprocess
import tempfile
import time
from pathlib import Path

import psutil

from verdict import CONTROL, conclude, need

NODE = "shard0-c"


def cli(*words):
    done = subprocess.run(["paceline", *words, "--job", "job"], capture_output=True, text=True)
    print("$ paceline", *words, "->", done.returncode, (done.stdout + done.stderr).strip())
    return done.returncode == 0


def until(what, test):
    deadline = time.monotonic() + 60
    while not test():
        need(time.monotonic() < deadline, what)
        time.sleep(0.01)


def runs(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def main():
    need(cli("up", "--shards", "1") and cli("down"), "a first run")
    pid_file, draft = Path(f"job/run/{NODE}.pid"), Path(f"job/run/{NODE}.pid.new")
    if CONTROL:
        pid_file.unlink()
    else:
        os.mkfifo(draft)
    up = subprocess.Popen(["paceline", "up", "--job", "job"])
    until("the last node", lambda: pid_file.exists() == CONTROL)
    started = psutil.Process(up.pid).children()
    up.kill()
    up.wait()
    draft.unlink(missing_ok=True)
    print("expected: `up` starts the job, and `down` stops every node")
    if not (cli("up") and cli("down")):
        return True
    until("their end", lambda: not any(map(runs, started)))
    return False


if __name__ == "__main__":
    os.chdir(tempfile.mkdtemp())
    conclude(main)
