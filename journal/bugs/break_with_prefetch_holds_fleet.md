# `break` did not end a loop over batches with `prefetch=`

Found by an independent test of the clients. The fleet waited 10 s, and the worker was declared dead.

**Cause:** the step held a bound method of its loop, so the loop was not freed.

**Fix:** the reference is weak, as in a pass. A pause also no longer reopens a step that a `break` has left.

**Tests:** `tests/bugs/25-client-hangs/break_with_prefetch_holds_fleet.py`.
