"""`paceline up` does not heal an etcd member whose log is damaged, although the runbook and the
changelog say so. It fails with the end of a Go stack trace, every time. With two such members the
job stays stopped. With --control their folders are empty instead, and `up` heals them.
"""

import glob
import json
import shutil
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
    need(
        cli("up", "--shards", 1).returncode == 0 and push(10) and cli("down").returncode == 0,
        "first steps",
    )
    for name in ("etcd1", "etcd2"):
        if CONTROL:
            shutil.rmtree(f"{JOB}/data/{name}")
            continue
        with open(glob.glob(f"{JOB}/data/{name}/member/wal/*.wal")[0], "r+b") as log:
            log.seek(4096)
            log.write(b"\xa5" * 512)
    for _attempt in range(3):
        up = cli("up", "--timeout", 20)
        print("up ended with", up.returncode, (up.stdout + up.stderr).strip()[:230])
        time.sleep(2)
        if up.returncode == 0:
            break
    seen = look()
    print("Expected [10.0]; seen", seen, "| waiting for:", status()["waiting_for"])
    return int(seen != [10])


if __name__ == "__main__":
    conclude(main)
