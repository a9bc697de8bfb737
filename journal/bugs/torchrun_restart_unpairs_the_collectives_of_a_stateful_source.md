# A restart unpaired the collectives of stateful sources

**Found by** an independent test of the clients. After one kill, two ranks resumed a batch apart, and an `all_reduce` in each batch hung every later launch.

**Cause.** Collectives were refused only in a pass, or after a repeat in the same process.

**Fix.** They are refused, before they are called, in a loop that goes on from an earlier launch's step. The error says to reduce after the loop.
Ranks that happen to resume at the same place are refused too: a source's state does not show how far it is. Refusing from the first launch on
would tell the user sooner, but would break scripts that never meet a fault.

**Test.** `tests/python/adapter/test_loop_collectives.py`.
