"""With the Slurm script's folder on NFS, every run fails once the series has three checkpoints, and
later runs never train.

Each rotation fails there (see rotation_fails_on_nfs.py). So a run's last checkpoint counts as
failed, and the next run ends at its first. Debian's `bindfs` stands in for NFS: both rename an open
file that is deleted. The control's folder is local.

Kind: broken promise
Needs: plain use
Promise: O61 and O62 (slurm)
Cause: src/admin/checkpoint/checkpoint.cc, Checkpoint::RemoveUnlessHeld: `index` is still open
  during remove_all
"""

import os
import re
import subprocess
import time
from pathlib import Path

import verdict

SCRIPT = Path("deploy/slurm/paceline.sbatch").resolve()
SLURM = """set -e
ip link add switch up type bridge; ip address add 10.9.0.1/24 dev switch; hostname n1
printf '127.0.0.1 localhost\\n10.9.0.1 n1\\n' >names; mount --bind names /etc/hosts
head -c 1024 /dev/urandom >key; chmod 600 key; mkdir /run/munge state spool
munged --foreground --force --key-file $PWD/key --seed-file $PWD/seed &>munge.log &
printf '%s\\n' ClusterName=test SlurmctldHost=n1 SlurmUser=root \\
  StateSaveLocation=$PWD/state SlurmdSpoolDir=$PWD/spool \\
  ProctrackType=proctrack/linuxproc TaskPlugin=task/none MpiDefault=none \\
  SelectType=select/cons_tres SelectTypeParameters=CR_Core \\
  SlurmdParameters=config_overrides ReturnToService=2 \\
  'NodeName=n1 CPUs=4' 'PartitionName=all Nodes=ALL Default=YES' >slurm.conf
echo CgroupPlugin=cgroup/v1 >cgroup.conf
until munge -n &>/dev/null; do sleep 0.2; done
slurmctld -D &>slurmctld.log &
slurmd -D &>slurmd.log &
until [[ $(sinfo -h -o %T 2>/dev/null) == idle ]]; do sleep 0.3; done
"""


def sh(command):
    return subprocess.run(
        ["bash", "-c", command], check=True, text=True, stdout=subprocess.PIPE, timeout=60
    ).stdout.strip()


def start_slurm():
    sh("mount -t tmpfs none /run && mkdir /run/w")
    os.chdir("/run/w")
    os.environ.update(SLURM_CONF="/run/w/slurm.conf", PACELINE_SCRATCH="/run/w/scratch")
    sh(SLURM)


def until(test, seconds):
    end = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < end:
        time.sleep(0.3)
    return result


def end_of(job):
    return "".join(
        re.findall(r"JobState=(COMPLETED|FAILED|CANCELLED|TIMEOUT)", sh(f"scontrol show job {job}"))
    )


def main():
    start_slurm()
    sh("mkdir server model" + ("" if verdict.CONTROL else " && bindfs server model >/dev/null"))
    Path("train.py").write_text(
        "import paceline\nwith paceline.connect() as w:\n"
        "    t = w.dense('t', size=1)\n    w.begin().push({t: [1.0]}).wait(30)\nprint('trained')"
    )
    runs = []
    for _ in range(4):
        job = sh(f"sbatch --parsable --output run.log {SCRIPT} model python train.py")
        verdict.need(until(lambda job=job: end_of(job), 60), "a run did not end")
        runs.append((end_of(job), "trained" in Path("run.log").read_text()))
    print(Path("run.log").read_text()[-300:], "each run's end, and whether it trained:", runs)
    verdict.need(runs[0] == ("COMPLETED", True), "the first run")
    return any(each != runs[0] for each in runs)


verdict.conclude(main)
