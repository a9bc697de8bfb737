"""A local job's folder is on a shared file system. `up` on a second machine starts replicas in the
same folders, and saved steps are lost.

There `status` says STOPPED, and a worker asks "is the job up?". A replica's guard is a flock on its
folder, which Linux keeps local to each machine on NFS and FUSE. Only etcd's own file lock is in the
way, and not on mounts whose locks are all local: NFS with `nolock`, Lustre with `localflock`, or
sshfs. Two mounts of Debian's `bindfs` stand in for such machines. In the control `down` comes
first. With --down the mounts forward locks, as NFS does by default. `down` on the second machine
then says "is down" while the job runs.

Kind: lost data
Needs: rare
Promise: C1, C34 (storage#when-the-disk-fails: a folder in use is refused), O26 and O30
  (cli#a-local-cluster)
Cause: src/runtime/storage/folder_disk.cc, FolderDisk, and src/runtime/config/home.cc,
  MarkAsRunning, lock folders; src/admin/process/pid_file.cc takes another machine's pid file for
  one from before a reboot
"""
# Variants: --down

import os
import subprocess
import sys
from pathlib import Path

import verdict

TRAIN = """import sys, paceline
with paceline.connect("home/job") as w:
    t = w.dense("t", size=1)
    for _ in range(int(sys.argv[1])):
        w.begin().push({t: [1.0]}).wait(15)
        print("saved", flush=True)
print(int(paceline.observe("home/job").read({"t": None})["t"][0]))
"""


class Machine:
    def __init__(self):
        locks = "--enable-lock-forwarding" * ("--down" in sys.argv)
        mount = f"bindfs --multithreaded {locks} -o attr_timeout=0,entry_timeout=0 server home"
        spaces = ["unshare", "--net", "--pid", "--mount-proc", "--uts", "--kill-child"]
        boot = f"hostname m$RANDOM && ip link set lo up && {mount} && echo up && sleep 999; exit"
        self.process = subprocess.Popen([*spaces, "bash", "-c", boot], stdout=subprocess.PIPE)
        verdict.need(self.process.stdout.readline(), "bindfs")
        self.pid = (
            Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text().strip()
        )

    def run(self, command):
        done = subprocess.run(
            f"nsenter -t {self.pid} -n -m -p -u -w timeout 60 {command}",
            shell=True,
            text=True,
            capture_output=True,
        )
        print(command, "->", done.returncode, (done.stdout + done.stderr).strip().splitlines()[-1:])
        return done

    def train(self):
        return self.run("python train.py 10").stdout.count("saved")


def main(folder):
    os.chdir(folder)
    os.mkdir("server"), os.mkdir("home"), Path("train.py").write_text(TRAIN)
    a, b = Machine(), Machine()
    a.run("paceline up --job home/job --shards 1")
    verdict.need((saved := a.train()) == 10, "the first steps")
    if verdict.CONTROL:
        a.run("paceline down --job home/job")
    if "--down" in sys.argv:
        return (
            b.run("paceline down --job home/job").returncode == 0
            and a.run("pgrep paceline-node").returncode == 0
        )
    if b.run("paceline up --job home/job").returncode == 0:
        saved += b.train()
        b.run("paceline down --job home/job")
    a.run("paceline up --job home/job")
    saved += a.train()
    held = int(a.run("python train.py 0").stdout)
    print(f"{saved} steps were acknowledged, and the job holds {held}")
    return held != saved


verdict.conclude(verdict.in_folder, main)
