#!/usr/bin/env bash
# A Slurm run in memory is preempted and requeued, as Slurm does by default. Its servers save on the node, and the log
# says to rescue that before the next run. But the next run starts by itself from the older checkpoint, and Slurm
# truncates the log. So saved steps are gone with no word. The control runs on disk, and takes a last checkpoint.
# With --slow-task it runs on disk, and its task needs 8 s to end.
# Variants: --slow-task
# shellcheck disable=SC2317  # Conditions are called by name.

script=$(realpath -e "deploy/slurm/paceline.sbatch") || exit 2
init="--durability memory" ending=0
case " $* " in
  *" --control "*) init="" ;;
  *" --slow-task "*) init="" ending=8 ;;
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
  AuthInfo=cred_expire=5 'NodeName=n1 CPUs=2' 'PartitionName=all Nodes=ALL Default=YES' >slurm.conf
echo CgroupPlugin=cgroup/v1 >cgroup.conf
munge_works() { munge -n &>/dev/null; }
within 30 munge_works
slurmctld -D &>slurmctld.log &
slurmd -D &>slurmd.log &
is_idle() { [[ $(sinfo --noheader --format %T 2>/dev/null) == idle ]]; }
within 60 is_idle
cat >train.py <<'END'
import os, signal, sys, time, numpy as np, paceline
ends = []
signal.signal(signal.SIGTERM, lambda *_: ends.append(time.time() + float(sys.argv[1])))
with paceline.connect() as worker:
    table = worker.dense("t", size=4)
    if os.environ.get("SLURM_RESTART_COUNT", "0") != "0":
        open("found", "w").write(str(int(paceline.observe().read({"t": None})["t"][0])))
        sys.exit()
    steps = 0
    while not ends or time.time() < ends[0]:
        worker.begin().push({table: np.ones(4)}).wait(30)
        open("saved", "w").write(str(steps := steps + 1))
        time.sleep(0.1)
END
id=$(PACELINE_INIT=$init sbatch --parsable --nodes 1 --output run.log "$script" model python train.py "$ending") || exit 2
within 60 test -e saved
sleep 2
scontrol requeue "$id" || exit 2
is_decided() { test -s found || scontrol show job "$id" | grep -qE 'JobState=(COMPLETED|FAILED)'; }
within 180 is_decided
cat run.log
if [[ -s found ]]; then
  echo "saved before the preemption: $(cat saved); found by the next run: $(cat found)"
  (($(cat found) >= $(cat saved))) || exit 10
else
  grep -q 'To save it' run.log || exit 10
fi
