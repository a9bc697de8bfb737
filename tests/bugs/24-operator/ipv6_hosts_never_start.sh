#!/usr/bin/env bash
# `init` accepts hosts that are IPv6 addresses, and the replicas and coordinators connect. But if an address
# has a letter in it, the hosts cannot ask each other about etcd, so it never starts, and nor does the job.
# The control uses addresses of digits only.


mount -t tmpfs none /run && cd /run && ip link set lo up || exit 2
[[ ${1:-} == --control ]] && prefix=2001:2 || prefix=2001:db8
for i in 1 2 3; do ip -6 address add "$prefix::$i/128" dev lo && echo "$prefix::$i" >>hosts.txt || exit 2; done
paceline init --job job --hosts hosts.txt --shards 1 --data-dir /run/data >/dev/null || { echo "refused, which is clear"; exit 0; }
for i in 1 2 3; do paceline host --job job --name "$prefix::$i" &>"host$i.log" & done
echo "expected: the job starts. Seen:"
paceline found --job job --timeout 40 >/dev/null && exit 0
grep -F '[host]' host1.log | tail -n 2
exit 10
