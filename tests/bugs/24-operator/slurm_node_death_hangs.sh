#!/usr/bin/env bash
# After one node of a Slurm run has died, the rest train on and the last checkpoint is saved, but the batch
# job never ends: its clean-up step asks for every node of the first allocation, and waits for ever. The nodes
# stay taken and their data is not deleted. The control kills no node.
# shellcheck disable=SC2317  # Conditions are called by name.


script=$(realpath -e "deploy/slurm/paceline.sbatch") || exit 2
PATH=$PATH:/usr/sbin:/sbin
wait_for() { local end=$((SECONDS + $1)); shift; until "$@"; do ((SECONDS < end)) || return 1; sleep 0.3; done; }
within() { wait_for "$@" || { echo "set-up failed: $*"; exit 2; }; }
mount -t tmpfs none /run && mkdir -p /run/munge /run/w/{state,spool-n{1,2,3}} && cd /run/w || exit 2
ip link set lo up && ip link add switch up type bridge && ip address add 10.9.0.100/24 dev switch && hostname admin || exit 2
printf '127.0.0.1 localhost\n10.9.0.100 admin\n' >names
for i in 1 2 3; do
  ip netns add n$i && ip link add port$i up master switch type veth peer name eth0 netns n$i && ip -n n$i address add 10.9.0.$i/24 dev eth0 &&
    ip -n n$i link set eth0 up && ip -n n$i link set lo up && echo "10.9.0.$i n$i" >>names || exit 2
done
mount --bind names /etc/hosts || exit 2
head -c 1024 /dev/urandom >key && chmod 600 key
munged --foreground --force --key-file "$PWD/key" --seed-file "$PWD/seed" &>munge.log &
export SLURM_CONF=$PWD/slurm.conf PACELINE_SCRATCH=$PWD/scratch PACELINE_INIT="--shards 1"
printf '%s\n' ClusterName=test SlurmctldHost=admin SlurmUser=root "StateSaveLocation=$PWD/state" "SlurmdSpoolDir=$PWD/spool-%n" SlurmdPidFile=/run/slurmd-%n.pid \
  ProctrackType=proctrack/linuxproc TaskPlugin=task/none MpiDefault=none SelectType=select/cons_tres SelectTypeParameters=CR_Core \
  SlurmdParameters=config_overrides ReturnToService=2 SlurmdTimeout=15 'NodeName=n[1-3] CPUs=2' 'PartitionName=all Nodes=ALL Default=YES' >slurm.conf
echo CgroupPlugin=cgroup/v1 >cgroup.conf
munge_works() { munge -n &>/dev/null; }
within 30 munge_works
slurmctld -D &>slurmctld.log &
for node in n1 n2 n3; do (ip netns exec $node unshare --uts sh -c "hostname $node && exec slurmd -D" &>"slurmd-$node.log" &); done
all_idle() { [[ $(sinfo --noheader --format '%D %T' 2>/dev/null) == "3 idle" ]]; }
within 60 all_idle
cat >train.py <<'END'
import time, numpy as np, paceline
with paceline.connect() as worker:
    table = worker.dense("t", size=4)
    print("training", flush=True)
    for _, step in zip(range(100), worker.steps()):
        step.push({table: np.ones(4)})
        time.sleep(0.05)
END
id=$(sbatch --parsable --nodes 3 --ntasks-per-node 1 --output run.log "$script" model python train.py) || exit 2
within 60 grep -qs training run.log
if [[ ${1:-} != --control ]]; then
  ip link set port3 down
  ip netns pids n3 | xargs kill -KILL
fi
within 120 grep -q 'Saved.*checkpoint-000002' run.log
has_ended() { scontrol show job "$id" | grep -qE 'JobState=(COMPLETED|FAILED|NODE_FAIL)'; }
wait_for "${PATIENCE:-60}" has_ended
ended=$?
tail -n 9 run.log
echo "expected: the batch job ends after its last checkpoint, and the live nodes' data is deleted"
echo "seen: $(scontrol show job "$id" | grep -o 'JobState=\S*'); left on the nodes: $(echo scratch/*/*)"
((ended == 0)) || exit 10
