#!/usr/bin/env bash
# With square brackets in its folder's name, as in `runs/ads[lr=0.1]`, the Slurm script does not see the
# folder's checkpoints. Each run silently trains from nothing, and ends as COMPLETED. The control uses a name
# without brackets.
# shellcheck disable=SC2317  # Conditions are called by name.


script=$(realpath -e "deploy/slurm/paceline.sbatch") || exit 2
[[ ${1:-} == --control ]] && folder='ads-lr=0.1' || folder='ads[lr=0.1]'
PATH=$PATH:/usr/sbin:/sbin
within() { local end=$((SECONDS + $1)); shift; until "$@"; do ((SECONDS < end)) || { echo "set-up failed: $*"; exit 2; }; sleep 0.3; done; }
mount -t tmpfs none /run && mkdir -p /run/munge /run/w/{state,spool} && cd /run/w || exit 2
ip link set lo up && ip link add switch up type bridge && ip address add 10.9.0.1/24 dev switch && hostname n1 || exit 2
printf '127.0.0.1 localhost\n10.9.0.1 n1\n' >names && mount --bind names /etc/hosts || exit 2
head -c 1024 /dev/urandom >key && chmod 600 key
munged --foreground --force --key-file "$PWD/key" --seed-file "$PWD/seed" &>munge.log &
export SLURM_CONF=$PWD/slurm.conf PACELINE_SCRATCH=$PWD/scratch
printf '%s\n' ClusterName=test SlurmctldHost=n1 SlurmUser=root "StateSaveLocation=$PWD/state" "SlurmdSpoolDir=$PWD/spool" ProctrackType=proctrack/linuxproc \
  TaskPlugin=task/none MpiDefault=none SelectType=select/cons_tres SelectTypeParameters=CR_Core SlurmdParameters=config_overrides ReturnToService=2 \
  'NodeName=n1 CPUs=2' 'PartitionName=all Nodes=ALL Default=YES' >slurm.conf
echo CgroupPlugin=cgroup/v1 >cgroup.conf
munge_works() { munge -n &>/dev/null; }
within 30 munge_works
slurmctld -D &>slurmctld.log &
slurmd -D &>slurmd.log &
is_idle() { [[ $(sinfo --noheader --format %T 2>/dev/null) == idle ]]; }
within 60 is_idle
cat >train.py <<'END'
import numpy as np, paceline
with paceline.connect() as worker:
    table = worker.dense("t", size=4)
    for _ in range(10):
        worker.begin().push({table: np.ones(4)}).wait(30)
    print("steps in the model:", int(paceline.observe().read({"t": None})["t"][0]))
END
has_ended() { scontrol show job "$1" | grep -qE 'JobState=(COMPLETED|FAILED)'; }
for run in 1 2; do
  id=$(sbatch --parsable --nodes 1 --output "run$run.log" "$script" "$folder" python train.py) || exit 2
  within 60 has_ended "$id"
  echo "run $run: $(scontrol show job "$id" | grep -o 'JobState=\S*')" && grep -E '^(Saved|Restored|steps)' "run$run.log"
done
grep -q 'model: 10$' run1.log && grep -q '^steps' run2.log || exit 2
echo "expected: 20 steps after the second run; seen: $(grep -oP 'model: \K.*' run2.log)"
grep -q 'model: 20$' run2.log || exit 10
