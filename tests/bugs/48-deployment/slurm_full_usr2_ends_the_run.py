"""`scancel --full --signal=USR2` ends a Slurm run, with no last checkpoint, though its tasks handle
the signal.

With --full the batch step gets the signal too, and the script has no trap for it. It stops the
servers under the tasks. The data stays on the nodes, and has to be rescued by hand. The control
leaves out --full.

Kind: broken promise
Needs: plain use
Promise: O66 (slurm: SIGUSR1 and SIGUSR2 are for your tasks, and the servers go on)
Cause: deploy/slurm/paceline.sbatch: only `serve` ignores USR2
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


TRAIN = """import signal, time, paceline
signal.signal(signal.SIGUSR2, lambda *_: print("the task got the signal", flush=True))
with paceline.connect() as worker:
    table = worker.dense("t", size=1)
    print("joined", flush=True)
    for step, _ in worker.steps(range(60)):
        step.push({table: [1.0]})
        time.sleep(0.1)
"""


def main():
    start_slurm()
    Path("train.py").write_text(TRAIN)
    job = sh(f"touch run.log && sbatch --parsable --output run.log {SCRIPT} model python train.py")
    verdict.need(
        until(lambda: "joined" in Path("run.log").read_text(), 40), "the task did not join"
    )
    time.sleep(1)
    sh(f"scancel {'' if verdict.CONTROL else '--full'} --signal=USR2 {job}")
    end = until(lambda: end_of(job), 60)
    print(sh("tail -n 6 run.log"), end, sep="\n")
    return end != "COMPLETED"


verdict.conclude(main)
