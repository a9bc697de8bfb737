#!/usr/bin/env bash
# Slurm's job_container/tmpfs plugin gives a job a /tmp of its own, and deletes it at the job's end. A run
# that kept its servers' data there, and ended without a last checkpoint, pointed to a folder that was gone.
# It must be refused before it starts. The control names a folder that lasts.
# Variants: --default --shm --accepted
# shellcheck disable=SC2317  # Conditions are called by name.

script=$(realpath -e "deploy/slurm/paceline.sbatch") || exit 2
PATH=$PATH:/usr/sbin:/sbin
within() { local end=$((SECONDS + $1)); shift; until "$@"; do ((SECONDS < end)) || { echo "set-up failed: $*"; exit 2; }; sleep 0.3; done; }
mount -t tmpfs none /run && mkdir -p /run/munge /run/w/{state,spool} && cd /run/w || exit 2
# The plugin would hide a program that is installed under /tmp.
packages=$(python -c 'import paceline; print(paceline.__path__[0])')/..
mkdir packages && mount --bind "$packages" packages && PATH=$PWD/packages/paceline/bin:$PATH || exit 2
ip link set lo up && ip link add switch up type bridge && ip address add 10.9.0.1/24 dev switch && hostname n1 || exit 2
printf '127.0.0.1 localhost\n10.9.0.1 n1\n' >names && mount --bind names /etc/hosts || exit 2
head -c 1024 /dev/urandom >key && chmod 600 key
munged --foreground --force --key-file "$PWD/key" --seed-file "$PWD/seed" &>munge.log &
export SLURM_CONF=$PWD/slurm.conf TMPDIR=/tmp
printf '%s\n' ClusterName=test SlurmctldHost=n1 SlurmUser=root "StateSaveLocation=$PWD/state" "SlurmdSpoolDir=$PWD/spool" ProctrackType=proctrack/linuxproc \
  TaskPlugin=task/none MpiDefault=none SelectType=select/cons_tres SelectTypeParameters=CR_Core SlurmdParameters=config_overrides ReturnToService=2 \
  JobContainerType=job_container/tmpfs PrologFlags=Contain 'NodeName=n1 CPUs=2' 'PartitionName=all Nodes=ALL Default=YES' >slurm.conf
echo CgroupPlugin=cgroup/v1 >cgroup.conf
printf '%s\n' AutoBasePath=true "BasePath=$PWD/base" >job_container.conf
munge_works() { munge -n &>/dev/null; }
within 30 munge_works
slurmctld -D &>slurmctld.log &
slurmd -D &>slurmd.log &
is_idle() { [[ $(sinfo --noheader --format %T 2>/dev/null) == idle ]]; }
within 60 is_idle
case ${1:-} in
  --control) export PACELINE_SCRATCH=$PWD/scratch ;;
  --default) ;;
  --shm) export PACELINE_SCRATCH=/dev/shm/data ;;
  --accepted) export PACELINE_SCRATCH=/tmp/data PACELINE_SCRATCH_IS_LOST=1 ;;
  *) export PACELINE_SCRATCH=/tmp/data ;;
esac

# The task makes the last checkpoint fail: a series cannot be added to once it looks like a single one.
id=$(sbatch --parsable --nodes 1 --output run.log "$script" model touch model/checkpoints/index) || exit 2
has_ended() { scontrol show job "$id" | grep -qE 'JobState=(COMPLETED|FAILED)'; }
within 120 has_ended
cat run.log
if [[ ${1:-} != --control && ${1:-} != --accepted ]] && grep -q 'Set PACELINE_SCRATCH' run.log; then
  [[ ! -e model/checkpoints ]] || exit 10
  exit 0
fi
data=$(grep -oP 'was not saved, so \K\S+' run.log) || exit 2
if grep -q 'To save it' run.log && [[ ! -d $data ]]; then echo "$data is gone" && exit 10; fi
