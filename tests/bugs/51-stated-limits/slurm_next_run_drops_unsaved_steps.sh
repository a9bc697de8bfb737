#!/usr/bin/env bash
# A Slurm run ends without a last checkpoint, so an acknowledged step is only on the node's scratch disk.
# The next run must not go on without it, until it is rescued as the log says, or given up.
# In the control the last checkpoint is saved.
# Promise: P1 (docs/promises.md)
# Variants: --give-up --scratch-is-lost
# shellcheck disable=SC2317  # Conditions are called by name.

script=$(realpath -e "deploy/slurm/paceline.sbatch") || exit 2
PATH=$PATH:/usr/sbin:/sbin
within() { local end=$((SECONDS + $1)); shift; until "$@"; do ((SECONDS < end)) || { echo "set-up failed: $*"; exit 2; }; sleep 0.3; done; }
mount -t tmpfs none /run && mkdir -p /run/munge /run/w/{state,spool} && cd /run/w || exit 2
ip link set lo up && ip link add switch up type bridge && ip address add 10.9.0.1/24 dev switch && hostname n1 || exit 2
printf '127.0.0.1 localhost\n10.9.0.1 n1\n' >names && mount --bind names /etc/hosts || exit 2
head -c 1024 /dev/urandom >key && chmod 600 key
munged --foreground --force --key-file "$PWD/key" --seed-file "$PWD/seed" &>munge.log &
export SLURM_CONF=$PWD/slurm.conf
printf '%s\n' ClusterName=test SlurmctldHost=n1 SlurmUser=root "StateSaveLocation=$PWD/state" "SlurmdSpoolDir=$PWD/spool" ProctrackType=proctrack/linuxproc \
  TaskPlugin=task/none MpiDefault=none SelectType=select/cons_tres SelectTypeParameters=CR_Core SlurmdParameters=config_overrides ReturnToService=2 \
  'NodeName=n1 CPUs=2' 'PartitionName=all Nodes=ALL Default=YES' >slurm.conf
echo CgroupPlugin=cgroup/v1 >cgroup.conf
munge_works() { munge -n &>/dev/null; }
within 120 munge_works
slurmctld -D &>slurmctld.log &
slurmd -D &>slurmd.log &
is_idle() { [[ $(sinfo --noheader --format %T 2>/dev/null) == idle ]]; }
within 120 is_idle
export PACELINE_SCRATCH=$PWD/scratch

# A series cannot be added to once it looks like a single checkpoint, so the last one fails.
cat >task.py <<'END'
import sys, paceline
with paceline.connect(timeout=120) as worker:
    table = worker.dense("t", size=1)
    for step, _ in worker.steps(range(1)):
        step.push({table: [1]})
print("steps:", int(paceline.observe().read({"t": None}, timeout=120)["t"][0]))
if sys.argv[1] == "--spoil":
    open("model/checkpoints/index", "w").close()
END
has_ended() { scontrol show job "$id" | grep -qE 'JobState=(COMPLETED|FAILED)'; }
run() {
  id=$(sbatch --parsable --nodes 1 --output run.log "$script" model python task.py "$1") || exit 2
  within 240 has_ended
  cat run.log
}
[[ ${1:-} != --scratch-is-lost ]] || export PACELINE_SCRATCH_IS_LOST=1
if [[ ${1:-} == --control ]]; then run --first; else run --spoil; fi
grep -q 'steps: 1' run.log || exit 2
rm -f model/checkpoints/index
run --next
case ${1:-} in
  --control) grep -q 'steps: 2' run.log && exit 0 || exit 10 ;;
  --scratch-is-lost) grep -q 'steps: 1' run.log && grep -q 'without a last checkpoint' run.log && exit 0 || exit 10 ;;
esac
if grep -q 'steps:' run.log; then exit 10; fi
scontrol show job "$id" | grep -q JobState=FAILED || exit 10
if [[ ${1:-} == --give-up ]]; then
  rm "$(grep -oP 'No run starts until \K\S+' run.log)" || exit 10
  expected=1
else
  bash -c "exec $(grep -oP "run '\K[^']+(?=HOST)" run.log) $(cat "$(grep -oP -m1 'its line of \K[^,]+' run.log)")" &>host.log &
  host=$!
  bash -c "$(grep -oP "then '\K[^']+" run.log | sed 's/ --keep/ --timeout 120&/')" || exit 10
  kill "$host" && wait "$host"
  expected=2
fi
run --last
grep -q "steps: $expected" run.log || exit 10
