"""A run starts on a node whose NodeName only Slurm can resolve (docs/slurm.md). One that is told of
its time limit before its tasks have begun says so. In the control, the name is the host's, and no
signal comes.
"""

import os
import re
import subprocess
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
  "NodeName=$NODE NodeHostname=n1 NodeAddr=10.9.0.1 CPUs=4" \\
  'PartitionName=all Nodes=ALL Default=YES' >slurm.conf
echo CgroupPlugin=cgroup/v1 >cgroup.conf
until munge -n &>/dev/null; do sleep 0.2; done
slurmctld -D &>slurmctld.log &
slurmd -D -N $NODE &>slurmd.log &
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
    sh(f"NODE={'n1' if verdict.CONTROL else 'rack7-slot2'}; {SLURM}")


def end_of(job):
    return "".join(
        re.findall(r"JobState=(COMPLETED|FAILED|CANCELLED|TIMEOUT)", sh(f"scontrol show job {job}"))
    )


def main():
    start_slurm()
    job = sh(f"sbatch --parsable --output run.log {SCRIPT} model true")
    verdict.wait_until(lambda: end_of(job), "the run ends", seconds=400)  # It gives up after 300.
    print(sh("tail -n 4 run.log"), end_of(job))
    if end_of(job) != "COMPLETED" or verdict.CONTROL:
        return end_of(job) != "COMPLETED"
    # The signal comes while the script runs its first `paceline`.
    Path("bin").mkdir()
    Path("bin/paceline").write_text("#!/bin/sh\nkill -USR1 $PPID\n")
    Path("bin/paceline").chmod(0o755)
    job = sh(f"PATH=$PWD/bin:$PATH sbatch --parsable --output short.log {SCRIPT} model true")
    verdict.wait_until(lambda: end_of(job), "the short run ends")
    return "give a longer --time" not in Path("short.log").read_text()


verdict.conclude(main)
