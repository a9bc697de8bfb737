"""C18, O3: `up` from another container deletes the etcd data of the job that runs in the folder.

It cannot see the job's processes, so it founded a new etcd in the folders of the running one, and
wrote its own pid files over theirs. `down` there deleted the checkpointer's. The control runs that
`up` beside the job.

With `--etcd-alone`, etcd's members are all that is left of the job.
"""

# Variants: --etcd-alone

import os
import select
import signal
import subprocess
import sys
from pathlib import Path

import verdict


def kill_all_but_etcd():
    for file in Path("job/run").glob("*.pid"):
        if not file.name.startswith("etcd"):
            process = os.pidfd_open(int(file.read_text().split()[0]))
            signal.pidfd_send_signal(process, signal.SIGKILL)
            select.select([process], [], [])


def main(folder):
    os.chdir(folder)
    subprocess.run(
        "paceline up --job job --shards 1 --checkpoint-every 600", shell=True, check=True
    )
    commands = ["up"] if verdict.CONTROL else ["up", "down"]
    files = [*Path("job").glob("data/*/*/wal/*.wal"), *Path("job/run").glob("*.pid")]
    if "--etcd-alone" in sys.argv:
        kill_all_but_etcd()
        commands = ["up"]
        files = [file for file in files if "etcd" in str(file.relative_to("job"))]
    held = {file: os.open(file, os.O_RDONLY) for file in files}
    container = [] if verdict.CONTROL else ["unshare", "--pid", "--fork", "--mount-proc", "--net"]
    for command in commands:
        line = f"ip link set lo up; paceline {command} --job job"
        subprocess.run([*container, "sh", "-c", line], check=False)
    gone = [str(file) for file, opened in held.items() if os.fstat(opened).st_nlink == 0]
    print("deleted under the running job:", gone)
    down = subprocess.run("paceline down --job job", shell=True, check=False)
    return bool(gone) or down.returncode != 0


verdict.conclude(verdict.in_folder, main)
