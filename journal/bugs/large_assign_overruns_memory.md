# A large `assign` took replicas past their memory

Found by an independent test of the core. With `memory_mb = 400`, assigning all of a table of 180 MB took them to 597 MB. The fix that made an
assignment whole caused it: in pieces it took 283 MB.

**Cause:** the round is as large as the values, and a replica holds about two and a half times that beside its tables.

**Fix:** a primary refuses an assignment for which that does not fit, before it takes the values in, and says to make several calls.

**Test:** `tests/bugs/23-disk-and-memory/large_assign_overruns_memory.py`.
