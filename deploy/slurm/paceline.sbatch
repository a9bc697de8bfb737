#!/usr/bin/env bash
# Runs a job's servers on every node of the allocation, and COMMAND once for each task:
#
#   PACELINE_SCRATCH=/local/$USER sbatch --nodes 8 --ntasks-per-node 4 paceline.sbatch FOLDER COMMAND...
#
# FOLDER must be on a file system that all nodes share. It keeps the checkpoints, and a later run
# goes on from the newest, on any nodes. PACELINE_SCRATCH is a folder on each node's own disk that
# outlasts the allocation. These variables are optional:
#
#   PACELINE_INIT              more options for `paceline init`, such as "--shards 16 --mode 2"
#   PACELINE_CHECKPOINT_EVERY  seconds (default: 600)
#   PACELINE_REQUEUE_ANYWAY    1 lets a requeued run give up steps that no checkpoint holds
#   PACELINE_SCRATCH_IS_LOST   1 accepts a PACELINE_SCRATCH that is emptied when the run ends
#
#SBATCH --job-name=paceline
#SBATCH --no-kill
#SBATCH --signal=B:USR1@300
set -euo pipefail
trap '' USR2 # It is for the tasks, but `scancel --full` sends it here too.
trap 'echo "The time limit is near, and no task has begun: give a longer --time" >&2; exit 1' USR1
export SLURM_EXPORT_ENV=ALL # After `sbatch --export=LIST`, `srun` would pass on only that list.
(($# >= 2)) || { echo "usage: sbatch [OPTION]... paceline.sbatch FOLDER COMMAND..." >&2 && exit 2; }

refuse() { echo "$*" >&2 && exit 2; }
[[ $1 != *:/* ]] || refuse "$1 is a URL, but FOLDER must be on a file system that all nodes share"
folder=$(realpath -m "$1")
shift
checkpoints=$folder/checkpoints
run=$folder/run-$SLURM_JOB_ID-${SLURM_RESTART_COUNT:-0}
nodes=$SLURM_JOB_NUM_NODES

# Each run has a data folder of its own to delete, also under a `--data-dir`.
scratch=${PACELINE_SCRATCH:-}
more=${PACELINE_INIT:-}
if [[ " $more" =~ (.*)\ --data-dir[\ =]+([^ ]+)(.*) ]]; then
  scratch=${BASH_REMATCH[2]}
  more=${BASH_REMATCH[1]}${BASH_REMATCH[3]}
fi
data=$scratch/paceline-$SLURM_JOB_ID-${SLURM_RESTART_COUNT:-0}

# Steps that no checkpoint holds are rescued from the nodes' folders after the run. Many sites empty
# /tmp and TMPDIR when a job ends, in ways that cannot all be seen from here, so there is no default.
advice="Set PACELINE_SCRATCH to a folder on each node's own disk that outlasts the job. If there is none, also set PACELINE_SCRATCH_IS_LOST=1: a run that cannot save a last checkpoint then loses its steps since the one before"
[[ -n $scratch ]] || refuse "The servers need a folder for their data. $advice"
[[ $scratch != *:/* ]] || refuse "$scratch is a URL. $advice"

# Slurm's job_container and namespace plugins bind BASE/ID/.ID over /tmp and other folders, and mount
# a /dev/shm of the job's own. They delete both at its end.
require_lasting() {
  mkdir -p "$1" || return
  local mount
  mount=$(findmnt --noheadings --raw --output TARGET,FSROOT --target "$1" | tail -n 1)
  [[ $mount == "/dev/shm "* || $mount/ == */".$SLURM_JOB_ID"/* ]] || return 0
  echo "On $SLURMD_NODENAME, $1 may be deleted when this job ends" >&2
  return 1
}
require_lasting "$folder" || refuse "FOLDER must be on a file system that all nodes share"
# These variables shape COMMAND's tasks. With them, `srun` would refuse one task a node, or give the
# servers one task's cores.
on_each_node=(env --unset={SLURM,SRUN}_CPUS_PER_TASK --unset=SLURM_{TRES,GPUS}_PER_TASK --unset=SLURM_{NTASKS,CPUS}_PER_GPU
  srun --overlap --nodes="$nodes" --ntasks="$nodes" --ntasks-per-node=1)
if [[ ${PACELINE_SCRATCH_IS_LOST:-} != 1 ]]; then
  "${on_each_node[@]}" bash -c "$(declare -f require_lasting); require_lasting \"\$1\"" check "$scratch" || refuse "$advice"
fi

# Two runs would save different models into one series.
exec 9>"$folder/lock"
flock --nonblock --conflict-exit-code 75 9 || (($? != 75)) || { echo "another run is using $folder" >&2 && exit 1; }

# A run may have been queued before the last one failed, so its start gives up none of that one's steps.
unsaved=$folder/unsaved
given_up=$folder/given-up
if [[ -e $unsaved ]]; then
  if ((${SLURM_RESTART_COUNT:-0} == 0)) || [[ ${PACELINE_REQUEUE_ANYWAY:-} != 1 ]]; then
    cat "$unsaved" >&2
    echo "No run starts until $unsaved is removed. Remove it once those steps are saved, or to give them up, and submit the job again. With PACELINE_REQUEUE_ANYWAY=1 a requeued run gives them up by itself" >&2
    exit 1
  fi
  mv "$unsaved" "$given_up"
fi
if [[ -e $given_up ]]; then
  cat "$given_up" >&2
  echo "This run goes on from the newest checkpoint" >&2
  rm "$given_up"
fi

# Allocations may share a node, so each takes 200 ports of which no node listens on any.
listening=$("${on_each_node[@]}" sh -c 'cat /proc/net/tcp*' | awk '$4 == "0A" { sub(/.*:/, "", $2); print $2 }')
declare -A taken=()
for port in $listening; do taken[$((16#$port / 200 * 200))]=1; done
for ((turn = 0; turn < 100; turn++)); do
  first_port=$((10000 + (SLURM_JOB_ID + turn) % 100 * 200))
  [[ ${taken[$first_port]:-} ]] || break
done

mkdir -p "$run"
# A node's name may be any string, which only Slurm can resolve.
declare -A addresses=()
for node in $(scontrol show hostnames "$SLURM_JOB_NODELIST"); do
  addresses[$node]=$node
  getent hosts "$node" >/dev/null || addresses[$node]=$(scontrol show node "$node" | grep -oP '\bNodeAddr=\K\S+')
  echo "${addresses[$node]}"
done >"$run/hosts"
declare -A options=([--shards]=$nodes [--replicas]=$((nodes < 3 ? 1 : 3)) [--data-dir]=$data [--first-port]=$first_port)
read -ra init <<<"$more"
for name in "${!options[@]}"; do
  [[ " ${init[*]} " == *" $name"[\ =]* ]] || init+=("$name" "${options[$name]}")
done
paceline init --job "$run/job" --hosts "$run/hosts" "${init[@]}"
paceline credentials "$run/workers" --job "$run/job"
export PACELINE_JOB=$run/job

# The servers run until this file says "keep" or "delete". Nodes may cache its name, but not its
# contents. It is overwritten in place, which a full disk allows.
verdict=$run/verdict
echo serving >"$verdict"
durable=true
if grep -qE '^durability = .memory' "$run/job/job.toml"; then durable=false; fi

# Runs on each node. A job that is cancelled can start no more steps, and `srun` passes SIGTERM on as
# SIGKILL, so each node stops and cleans up by itself. Slurm's SIGTERM reaches the servers too. Those
# with a log start again, for a last checkpoint. Those without have saved, and must not go past that.
# shellcheck disable=SC2317
serve() {
  local verdict=$1 data=$2 durable=$3 host='' word='' status=0
  trap : TERM INT
  trap '' USR1 USR2 # `scancel --signal` sends the servers what is meant for the tasks.
  until [[ $word == keep || $word == delete ]]; do
    if [[ -z $host ]] || { $durable && ! kill -0 "$host" 2>/dev/null; }; then
      paceline host --name "${addresses[$SLURMD_NODENAME]}" &
      host=$!
    fi
    sleep 0.5
    read -r word <"$verdict"
  done
  trap '' TERM
  kill "$host" 2>/dev/null
  wait "$host" || status=$?
  [[ $word == keep ]] || rm -rf "$data"
  return "$status"
}
# `scancel --full` signals this script's process group, which this `srun` must stay out of.
setsid "${on_each_node[@]}" --whole --no-kill --kill-on-bad-exit=0 --wait=0 \
  --output="${run//%/%%}/%N.log" bash -c "$(declare -p addresses); $(declare -f serve); serve \"\$@\"" serve "$verdict" "$data" "$durable" &
servers=$!

rescue="To save it, run 'paceline host --job $run/job --name HOST' on each, with its line of $run/hosts, then 'paceline checkpoint $checkpoints --keep 3 --job $run/job && rm $unsaved'"
if [[ ${PACELINE_SCRATCH_IS_LOST:-} == 1 ]]; then
  rescue="That folder ends with the run, as PACELINE_SCRATCH_IS_LOST says, so only the checkpoints are left"
  unsaved=$given_up
fi
fate=delete
# shellcheck disable=SC2317  # The trap calls it.
finish() {
  trap '' TERM USR1
  echo "$fate" 1<>"$verdict" || kill "$servers"
  local kept="is kept"
  wait "$servers" || $durable || kept="may be incomplete, since not every server stopped in order. It is"
  [[ $fate == delete ]] || echo "The last checkpoint was not saved, so $data $kept on $SLURM_JOB_NODELIST. $rescue" >&2
}
trap finish EXIT

# `init` has just made this job, under a new id, so no earlier run's data can be missing from it.
paceline found --timeout 300 >/dev/null
# By name, since the runs so far may have trained nothing.
if newest=$(cd "$checkpoints" 2>/dev/null && compgen -G 'checkpoint-*' | grep -Ex 'checkpoint-[0-9]+' | sort -V | tail -n 1); then
  paceline restore "$checkpoints/$newest" --timeout 300
fi
save() { paceline checkpoint "$checkpoints" --keep 3; }
save # A run that cannot save must not train.

echo "An earlier run ended without a last checkpoint, and left its latest steps in $data on $SLURM_JOB_NODELIST. $rescue" >"$unsaved"
fate=keep
PACELINE_JOB=$run/workers srun --overlap --no-kill --kill-on-bad-exit=0 --wait=0 "$@" &
workers=$!
ending=false
# shellcheck disable=SC2317  # The trap calls it.
on_cancel() {
  ending=true
  echo "The run is being ended. Unless a checkpoint is saved below, what the servers could write stays in $data on $SLURM_JOB_NODELIST. $rescue" >&2
  kill "$workers" 2>/dev/null || true
}
trap on_cancel TERM
trap 'echo "The time limit is near: saving" >&2; kill "$workers" || true' USR1
workers_outlast() {
  timeout "$1" tail --pid="$workers" --sleep-interval=0.2 --follow /dev/null &
  wait $! || (($? != 124)) && return 1
  return 0
}
while ! $ending && workers_outlast "${PACELINE_CHECKPOINT_EVERY:-600}"; do save || true; done
trap '' USR1
if $ending; then
  $durable || exit 1
  # A task that outlasts its SIGTERM may push after any checkpoint, so the data must stay then.
  if workers_outlast 5; then save; exit 1; fi
fi
status=0
wait "$workers" || status=$?

save || save # The first may meet servers that a preemption has stopped for a moment.
rm -f "$unsaved"
fate=delete
exit "$status"
