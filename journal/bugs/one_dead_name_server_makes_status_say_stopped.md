# A silent name server makes `status` say that the job has stopped

**Found by** an independent test of the deployment. With the first of two name servers silent, each lookup takes 5 s, and every node was called unreachable.

**Cause and fix** are those of [busy_hosts_look_leaderless](busy_hosts_look_leaderless.md): the patience began before the lookup. The client that asks etcd
for `status` also waits for the name now. The Kubernetes probe has 30 s for `host --check`, since one lookup used up its 5 s.

**Test.** `one_dead_name_server_makes_status_say_stopped.py` in tests/bugs.
