# An expiry for many counts killed all replicas

**Found by** an independent test of the system's limits. They passed their memory at the change, and at each replay.

**Cause.** The counts were copied into new generations, and freed afterwards.

**Fix.** They are moved.

**Test.** `tests/bugs/23-disk-and-memory/expiry_for_many_counts_overruns_memory.py`.
