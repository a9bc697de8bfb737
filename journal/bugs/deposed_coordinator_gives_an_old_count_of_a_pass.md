# A deposed coordinator gave an old count of a pass

**Found by** an independent reading of the core. Cut off with its coordinator, a worker got 0 for a pass that had 5 saved items.

**Cause.** The count takes no round, so nothing proved that its coordinator was still the active one.

**Fix.** The worker first learns a view that holds all that was acknowledged. That costs each count a round trip to etcd.

**Test.** `tests/bugs/39-stale-reads/deposed_coordinator_gives_an_old_count_of_a_pass.py`.
