"""After `sbatch --export=PACELINE_SCRATCH=...,PATH`, the Slurm script starts no server, and fails
five minutes later.

With a list or NONE, sbatch sets SLURM_EXPORT_ENV, and each `srun` then passes on only those
variables (sbatch(1), --export). Some sites make that the default. Neither the servers nor the tasks
get the PACELINE_JOB that the script exports. The control adds ALL.

Kind: broken promise
Needs: plain use
Promise: O61 (slurm: it runs servers on every node, and the tasks find the job in PACELINE_JOB)
Cause: deploy/slurm/paceline.sbatch: no `srun` has --export=ALL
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


def end_of(job):
    return "".join(
        re.findall(r"JobState=(COMPLETED|FAILED|CANCELLED|TIMEOUT)", sh(f"scontrol show job {job}"))
    )


def main():
    start_slurm()
    Path("train.py").write_text("import paceline\nwith paceline.connect():\n    print('joined')")
    exports = "ALL," * verdict.CONTROL + "PACELINE_SCRATCH=/run/w/scratch,PATH,SLURM_CONF"
    job = sh(
        f"sbatch --parsable --export={exports} --output run.log {SCRIPT} model python train.py"
    )
    verdict.wait_until(lambda: end_of(job), "the run ends", seconds=400)  # It gives up after 300.
    log = Path("run.log").read_text()
    print("the batch job:", end_of(job), log, sh("tail -n 2 model/run-*/n1.log"), sep="\n")
    return "joined" not in log


verdict.conclude(main)
