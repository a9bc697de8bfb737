"""A rollback that is ended with Ctrl-C leaves the folder `checkpoint-000001.rollback-BOOT-HEX`. If
that name ends in a digit, each Slurm run takes it for the newest checkpoint, and fails. In the
control no rollback is interrupted.

Promise: docs/slurm.md: if the folder holds a checkpoint, the job goes on from the newest
"""

import os
import re
import signal
import subprocess
import time
from pathlib import Path

import paceline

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
    series = Path("model/checkpoints").absolute()
    with paceline.local_cluster(1, replicas=1) as job:
        with paceline.connect(job) as worker:
            worker.dense("t", size=1)
        paceline.checkpoint(series, job, keep=3)
        for _ in range(0 if verdict.CONTROL else 12):
            command = subprocess.Popen(
                ["paceline", "restore", series, "--replace", "--job", job],
                preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
            )
            time.sleep(1)
            command.send_signal(signal.SIGINT)
            command.wait()
            if list(series.glob("*.*[0-9]")):
                break
        paceline.restore(series, job, replace=True)
    job = sh(f"sbatch --parsable --output run.log {SCRIPT} model true")
    end = until(lambda: end_of(job), 60)
    print(sh("tail -n 2 run.log"), end, sep="\n")
    verdict.need(end, "the run ends")
    return end != "COMPLETED"


verdict.conclude(main)
