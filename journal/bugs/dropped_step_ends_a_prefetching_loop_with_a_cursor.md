# A dropped step ended a loop with `prefetch=` and cursors

**Found by** an independent test of the operator's tools. After an eviction, the repeat's push was refused with advice that the script had followed.

**Cause.** The loop had drawn the next batch before it heard of the drop. The push took that for a prefetched one, though a repeat saves its first cursor, not the given one.

**Fix.** Only a cursor that will be saved is checked.

**Test.** `tests/python/test_own_batches.py`.
