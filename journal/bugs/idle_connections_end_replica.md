# Idle connections ended a replica

**Found by** an independent test of the ports and certificates. Under `ulimit -n 1024`, a thousand silent connections left no descriptor for the next log segment.

**Cause.** Each port admitted 1,024 strangers whatever the limit, and nothing was kept for files. A large fleet's own connections could do the same.

**Fix.** Strangers get at most a quarter of the limit on each port. No accepted connection, with a login or without, gets one of the last 64 descriptors: it waits in the kernel's queue, and the log names the limit.

**Cost.** Two system calls for each accepted connection.

**Test.** `tests/bugs/22-ports-and-certificates/idle_connections_end_replica.py`, and `Ports.ClientsLeaveAReplicaFilesOfItsOwn`.
