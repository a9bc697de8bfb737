"""O23, O24: a rotation that is killed leaves half a checkpoint under a checkpoint's name.

If the index was gone, no later rotation removed it. The kernel kills the command as it deletes its
first file of the old checkpoint. The control kills nothing.
"""

import fcntl
import os
import signal
import subprocess
from pathlib import Path

import numpy as np

import paceline

import verdict


def kill_at_first_deletion(process, folder):
    watch = os.open(folder, os.O_RDONLY)
    fcntl.fcntl(watch, fcntl.F_NOTIFY, fcntl.DN_DELETE)
    fcntl.fcntl(watch, fcntl.F_SETOWN, process.pid)
    fcntl.fcntl(watch, fcntl.F_SETSIG, signal.SIGKILL)


def main(job, folder, control):
    series = Path(folder) / "series"
    command = os.path.dirname(paceline.__file__) + "/bin/paceline"
    save = [command, "checkpoint", series, "--keep", "1", "--job", job]
    with paceline.connect(job) as worker:
        worker.begin().push({worker.dense("t", size=1000): np.ones(1000)}).wait(60)
    subprocess.run(save, check=True)
    (old,) = series.iterdir()
    whole = sorted(os.listdir(old))
    rotation = subprocess.Popen(
        ["sh", "-c", 'read _; exec "$@"', "-", *save], stdin=subprocess.PIPE
    )
    if not control:
        kill_at_first_deletion(rotation, old)
    rotation.communicate()
    verdict.need(rotation.returncode == (0 if control else -signal.SIGKILL), "the rotation's end")
    is_half = old.exists() and sorted(os.listdir(old)) != whole
    subprocess.run(save, check=True)
    left = os.listdir(series)
    print(f"half a checkpoint after the kill: {is_half}. After the next rotation: {left}")
    return is_half or len(left) != 1


verdict.conclude(verdict.on_cluster, main)
