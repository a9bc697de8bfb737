# `drain`, `go-on` and `found` took a folder without etcd for a job without it

**Found by** an independent test of the operator's tools. With an operator's folder, `drain` named no etcd member as staying. `go-on` and `found` said that etcd would have no majority, and advised starting an empty machine.

**Cause.** Such a folder lists no etcd, and the commands counted zero members. See [`can-stop`](can_stop_blind_to_etcd.md).

**Fix.** `drain` says that it cannot tell, and whom to ask. `go-on` and `found` name the folders that will do.

**Test.** `tests/bugs/24-operator/drain_blind_to_etcd.py` and `go_on_blind_to_etcd.py`.
