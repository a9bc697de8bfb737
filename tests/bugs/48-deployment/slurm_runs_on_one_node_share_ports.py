"""Two Slurm runs that share a node take the same ports if their ids differ by a multiple of 100.
The second waits five minutes and fails.

That is one pair in a hundred, and certain in a large sweep. The batch job's own log names no port.
In the control the ids differ by 99.

Kind: broken promise
Needs: plain use
Promise: O61 (slurm)
Cause: deploy/slurm/paceline.sbatch: --first-port is 10000 + SLURM_JOB_ID % 100 * 200, and nothing
  checks that the range is free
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
    Path("train.py").write_text(
        "import time, paceline\nwith paceline.connect():\n    print('joined')\n    time.sleep(600)"
    )

    def run(name):
        job = sh(
            f"touch {name}.log && sbatch --parsable --ntasks 1 --output {name}.log {SCRIPT} "
            f"{name} python train.py"
        )
        joined = until(lambda: "joined" in Path(f"{name}.log").read_text(), 40)
        print(
            f"job {job}:",
            "trains" if joined else "does not train",
            sh(f"grep -m 1 'in use' {name}/run-*/n1.log || true"),
        )
        return joined

    verdict.need(run("first"), "the first run")
    sh(
        f"for i in $(seq {98 if verdict.CONTROL else 99}); do sbatch --hold --wrap true; done"
    )  # Other users' jobs.
    joined = run("second")
    verdict.need(os.path.exists("second/lock"), "the second run did not start")
    return not joined


verdict.conclude(main)
