# A paused `paceline host` cuts off its healthy member of etcd

Found by an independent test of the fixes, before their release. It is open.

**Cause.** [The relay](../etcd-relay.md) runs in that process, and its stalls alone mark no machine as slow. The relay stays, since a machine that returns or flaps is commoner than a fault of that one process. No fix has been tried yet.

**Test.** `tests/bugs/50-gray-failures/paused_hosts_stop_healthy_etcd.py`.
