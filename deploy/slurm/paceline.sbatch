#!/usr/bin/env bash
# Runs a job's servers on every node of the allocation, and COMMAND once for each task:
#
#   sbatch --nodes 8 --ntasks-per-node 4 paceline.sbatch FOLDER COMMAND...
#
# FOLDER must be on a file system that all nodes share. It keeps the checkpoints, and a later run
# goes on from the newest, on any nodes. These variables are optional:
#
#   PACELINE_INIT              more options for `paceline init`, such as "--shards 16 --mode 2"
#   PACELINE_SCRATCH           a folder on each node's own disk (default: TMPDIR, or /tmp)
#   PACELINE_CHECKPOINT_EVERY  seconds (default: 600)
#
#SBATCH --job-name=paceline
#SBATCH --no-kill
#SBATCH --signal=B:USR1@300
set -euo pipefail
(($# >= 2)) || { echo "usage: sbatch [OPTION]... paceline.sbatch FOLDER COMMAND..." >&2 && exit 2; }

folder=$(realpath -m "$1")
shift
checkpoints=$folder/checkpoints
run=$folder/run-$SLURM_JOB_ID-${SLURM_RESTART_COUNT:-0}
data=${PACELINE_SCRATCH:-${TMPDIR:-/tmp}}/paceline-$SLURM_JOB_ID-${SLURM_RESTART_COUNT:-0}
nodes=$SLURM_JOB_NUM_NODES
on_each_node=(srun --overlap --whole --no-kill --kill-on-bad-exit=0 --wait=0 --nodes="$nodes" --ntasks="$nodes" --ntasks-per-node=1)

# Two runs would save different models into one series.
mkdir -p "$folder"
exec 9>"$folder/lock"
flock --nonblock --conflict-exit-code 75 9 || (($? != 75)) || { echo "another run is using $folder" >&2 && exit 1; }

mkdir -p "$run"
scontrol show hostnames "$SLURM_JOB_NODELIST" >"$run/hosts"
declare -A options=([--shards]=$nodes [--replicas]=$((nodes < 3 ? 1 : 3)) [--data-dir]=$data
  [--first-port]=$((10000 + SLURM_JOB_ID % 100 * 200))) # Allocations may share a node.
read -ra init <<<"${PACELINE_INIT:-}"
for name in "${!options[@]}"; do
  [[ " ${init[*]} " == *" $name"[\ =]* ]] || init+=("$name" "${options[$name]}")
done
paceline init --job "$run/job" --hosts "$run/hosts" "${init[@]}"
paceline credentials "$run/workers" --job "$run/job"
export PACELINE_JOB=$run/job

# The replicas' data is deleted only while this file has text in it: unless the latest checkpoint
# failed, or the last is still to come. Other nodes may cache its name, but not its contents.
expendable=$run/expendable
echo yes >"$expendable"
save() {
  paceline checkpoint "$checkpoints" --keep 3 && echo yes >"$expendable" && return
  : >"$expendable"
  return 1
}

# A cancelled job can start no more steps, so each node then cleans up by itself.
# shellcheck disable=SC2016  # Each node's shell expands it.
"${on_each_node[@]}" --output="$run/%N.log" bash -c '
  expendable=$1 data=$2
  clean() { trap "" TERM; grep -q yes "$expendable" && rm -rf "$data"; }
  trap clean TERM
  paceline host --name "$SLURMD_NODENAME"' host "$expendable" "$data" &
servers=$!
# shellcheck disable=SC2317  # The trap calls it.
finish() {
  jobs -pr | xargs -r kill 2>/dev/null || true
  wait "$servers" || true
  if grep -q yes "$expendable"; then
    "${on_each_node[@]}" rm -rf "$data" || true
  else
    echo "The last checkpoint was not saved, so $data is kept on $SLURM_JOB_NODELIST. To save it," \
      "run 'paceline host --job $run/job --name NODE' on each, then 'paceline checkpoint'" >&2
  fi
}
trap finish EXIT

if compgen -G "$checkpoints/checkpoint-*[0-9]" >/dev/null; then
  paceline restore "$checkpoints" --timeout 300
fi
paceline set --timeout 300 >/dev/null # Returns once the job is up.
paceline checkpoint "$checkpoints" --keep 3 # A run that cannot save must not train.

PACELINE_JOB=$run/workers srun --overlap --no-kill --kill-on-bad-exit=0 --wait=0 "$@" &
workers=$!
trap 'echo "The time limit is near: saving" >&2; kill "$workers" || true' USR1
workers_outlast() {
  timeout "$1" tail --pid="$workers" --sleep-interval=0.2 --follow /dev/null &
  wait $! || (($? != 124)) && return 1
  return 0
}
while workers_outlast "${PACELINE_CHECKPOINT_EVERY:-600}"; do save || true; done
trap '' USR1
status=0
wait "$workers" || status=$?

: >"$expendable"
save
exit "$status"
