"""In a local cluster, one etcd member and one replica come back with old folders, one of each had
been down, and the third of each is paused. The old member votes at once, so the job goes on from
less and the good replica is set aside. With --control no etcd folder is old, and the job waits.
"""

import glob
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time

from verdict import CONTROL, conclude, need

FOLDER = tempfile.mkdtemp()
JOB = FOLDER + "/job"


def cli(*args):
    return subprocess.run(
        ["paceline", *map(str, args), "--job", JOB], capture_output=True, text=True, timeout=150
    )


def status():
    return json.loads(cli("status", "--json").stdout)


def client(code):
    return subprocess.run(
        [sys.executable, "-c", f"import paceline, numpy as np\njob = {JOB!r}\n" + code],
        capture_output=True,
        text=True,
        timeout=100,
    )


def push(n):
    return (
        client(
            "w = paceline.connect(job, timeout=20); t = w.dense('t', size=1000)\nfor _ in "
            f"range({n}): w.begin().push({{t: np.ones(1000)}}).wait(20)\nw.close()"
        ).returncode
        == 0
    )


def look():
    p = client("print(*np.unique(paceline.observe(job).read({'t': None}, timeout=10)['t']))")
    return [float(x) for x in p.stdout.split()] if p.returncode == 0 else None


def main():
    need(cli("up", "--shards", 1).returncode == 0 and push(10), "first steps")
    pid = {n["name"]: n["pid"] for n in status()["nodes"]}

    def send(sig, *names):
        for name in names:
            os.kill(pid[name], sig)
        time.sleep(0.5)

    old, away, good = ["etcd0", "shard0-a"], ["etcd1", "shard0-b"], ["etcd2", "shard0-c"]
    send(signal.SIGSTOP, *old)
    for name in old:
        shutil.copytree(f"{JOB}/data/{name}", f"{FOLDER}/{name}")
    send(signal.SIGCONT, *old)
    time.sleep(3)
    send(signal.SIGKILL, *away)
    need(push(40) and look() == [50], "later steps")
    send(signal.SIGSTOP, *good)
    try:
        send(signal.SIGKILL, *old)
        for name in old[CONTROL:]:
            shutil.rmtree(f"{JOB}/data/{name}")
            shutil.copytree(f"{FOLDER}/{name}", f"{JOB}/data/{name}")
        up = cli("up", "--timeout", 25)
        seen = look()
        print(
            "acknowledged 50 steps. Expected [50.0] or a job that waits; seen",
            seen,
            "| up said:",
            (up.stdout + up.stderr).strip()[:200],
        )
    finally:
        send(signal.SIGCONT, *good)
    time.sleep(8)
    after = look()
    print(
        "the paused nodes run again. Expected [50.0]; seen",
        after,
        "| set aside:",
        [p[len(JOB) :] for p in glob.glob(JOB + "/data/*/set-aside*")],
    )
    return int(seen not in (None, [50]) or after != [50])


if __name__ == "__main__":
    conclude(main)
