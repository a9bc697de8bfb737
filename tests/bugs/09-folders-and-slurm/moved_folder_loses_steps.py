"""The manual says that a job's folder may be moved. If `mv` takes it to another file system while
the job runs, the replicas go on acknowledging steps into deleted files, `down` says that the job is
down and its data kept though every node still runs, and `up` starts from the older state. The
control moves the folder within one file system. Needs root, for its mounts.
"""

import os
import subprocess
import sys

from verdict import CONTROL, conclude

if not os.environ.get("IN_NAMESPACE"):
    os.execvpe(
        "unshare",
        [
            "unshare",
            "--net",
            "--pid",
            "--mount-proc",
            "--kill-child",
            sys.executable,
            "-u",
            *sys.argv,
        ],
        dict(os.environ, IN_NAMESPACE="1"),
    )


def sh(command, check=True):
    done = subprocess.run(
        command, shell=True, capture_output=True, text=True, timeout=90, check=check
    )
    if command.startswith("paceline"):
        print(f"$ {command}: exit {done.returncode}:", (done.stdout + done.stderr).strip()[:200])
    return done


def main():
    import numpy as np

    import paceline

    sh(
        "ip link set lo up && mount -t tmpfs none /run && mkdir /run/big"
        + ("" if CONTROL else " && mount -t tmpfs none /run/big")
    )
    os.chdir("/run")
    sh("paceline up --job job --shards 1")
    saved = 0
    worker = paceline.connect("job", timeout=30)
    table = worker.dense("t", size=4)
    try:
        while saved < 50:
            if saved == 5:
                sh("mv job big/job")
            worker.begin(timeout=20).push({table: np.ones(4)}).wait(20)
            saved += 1
        worker.close()
    except paceline.Unavailable as refusal:
        print("the job stopped:", refusal)
    sh("paceline down --job big/job", check=False)
    running = sh(
        "cat /proc/[0-9]*/stat | grep -c '(paceline-[a-z]*) [^Z]'", check=False
    ).stdout.strip()
    if sh("paceline up --job big/job --timeout 30", check=False).returncode != 0:
        return 0
    seen = paceline.observe("big/job").read({"t": None}, timeout=20)["t"][0]
    print(
        f"expected: no node runs after `down`, and the job has its {saved} acknowledged "
        f"steps\nseen: {running} nodes ran on, and the job has {seen:.0f} steps"
    )
    return int(seen < saved)


if __name__ == "__main__":
    conclude(main)
