#!/usr/bin/env bash
# A Slurm run in memory is ended with `scancel --full --signal=TERM`. That reaches the servers' `srun` while the
# job is not yet cancelled, and it passes SIGTERM on as SIGKILL. No checkpoint is taken and no server saves, so all
# steps since the last periodic checkpoint are gone. The control uses a plain `scancel`.
# With --usr2 the steps get a signal that is meant for the tasks, which killed the servers too. With --data-dir
# PACELINE_INIT names the folder for the data, which was never cleaned.
# Variants: --usr2 --data-dir
# shellcheck disable=SC2317  # Conditions are called by name.

script=$(realpath -e "deploy/slurm/paceline.sbatch") || exit 2
how=(--full --signal=TERM) init="--durability memory"
case " $* " in
  *" --control "*) how=() ;;
  *" --usr2 "*) how=(--signal=USR2) ;;
  *" --data-dir "*) how=(--batch --signal=USR1) init="--data-dir /run/w/own $init" ;;
esac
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
import time, numpy as np, paceline
with paceline.connect() as worker:
    table = worker.dense("t", size=4)
    for _ in range(10):
        worker.begin().push({table: np.ones(4)}).wait(30)
    open("trained", "w").close()
    time.sleep(300)
END
has_ended() { scontrol show job "$1" | grep -qE 'JobState=(COMPLETED|FAILED|CANCELLED)'; }
mkdir own && touch own/mine
id=$(PACELINE_INIT=$init sbatch --parsable --nodes 1 --output run.log "$script" model python train.py) || exit 2
within 60 test -e trained
scancel "${how[@]}" "$id"
within 180 has_ended "$id"
grep -E '^(Saved|The last)' run.log
[[ $(ls own) == mine ]] || { echo "expected: only the user's file; seen:" own/* && exit 10; }
grep -q '^Saved.*clock 10' run.log && exit 0
paceline host --job "model/run-$id-0/job" --name n1 &>host.log &
echo "expected: those instructions save the 10 steps; seen:"
paceline checkpoint rescued --job "model/run-$id-0/job" --timeout 20 && exit 0
echo "the replica's folder holds: $(echo scratch/*/shard0-a/*)"
exit 10
