#!/usr/bin/env bash
# A running job's folder is renamed, and a new job is made under the old name. The first job's coordinators
# still watch the old path, and take the new job's etcd certificates for a renewal. After one of its etcd
# members restarts, it commits nothing, and `up` does not help. The control makes the new job under another
# name.
# shellcheck disable=SC2317  # Conditions are called by name.


work=$(mktemp -d) && cd "$work" || exit 2
[[ ${1:-} == --control ]] && second=other || second=job
{ paceline up --job job --shards 1 && mv job kept && paceline up --job "$second" --shards 1; } || exit 2
for member in etcd0 etcd1 etcd2; do # One at a time.
  kill -KILL "$(head -n 1 kept/run/$member.pid | cut -d' ' -f1)" || exit 2
  sleep 1
  echo "$member was killed. Expected: up restarts it, and the job goes on. Seen:"
  paceline up --job kept --timeout 20 || { paceline status --job kept | sed -n '1p;$p' && grep -h 'etcd at' kept/logs/coordinator*.log | tail -n 2; exit 10; }
done
