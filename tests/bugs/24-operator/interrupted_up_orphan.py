"""Ctrl-C while `up` starts nodes can leave one running with no pid file. `down` then says that the
job is down while that node runs on, and every later `up` fails, until somebody finds and kills the
process. The control interrupts `up` after it has started every node.
"""

import glob
import os
import random
import signal
import subprocess
import tempfile
import time

import psutil

from verdict import CONTROL, conclude

root = os.path.realpath(tempfile.mkdtemp())
job = root + "/job"


def cli(*args):
    return subprocess.run(
        ["paceline", *args, "--job", job], capture_output=True, text=True, timeout=60
    )


def nodes():
    """This job's processes, known by their log files."""
    found = []
    for process in psutil.process_iter():
        try:
            if os.readlink(f"/proc/{process.pid}/fd/2").startswith(job + "/logs/"):
                found.append(process)
        except OSError:
            pass
    return found


def main():
    cli("up", "--shards", "2").check_returncode()
    cli("down").check_returncode()
    for attempt in range(1, 41):
        for file in glob.glob(job + "/run/*.pid"):  # Of processes that have ended.
            os.remove(file)
        up = subprocess.Popen(
            ["paceline", "up", "--job", job], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        started = 12 if CONTROL else random.randint(1, 9)
        while up.poll() is None and len(glob.glob(job + "/run/*.pid")) < started:
            time.sleep(0.001)
        time.sleep(random.uniform(0, 0.003))
        up.send_signal(signal.SIGINT)
        up.wait()
        down = cli("down")
        if left := nodes():
            again = cli("up", "--timeout", "20")
            print(
                "expected: `down` stops every node, and `up` starts the job\nseen, at try "
                f"{attempt}: `down`: {down.stdout.strip()} Still running: {left[0].name()}"
            )
            print(f"`up`: exit {again.returncode}:", again.stderr.strip()[-230:])
            return 1
    print("40 interrupted starts left nothing behind, as expected")
    return 0


if __name__ == "__main__":
    conclude(main)
