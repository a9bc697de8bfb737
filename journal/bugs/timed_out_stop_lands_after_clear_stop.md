# A stop that had timed out came after `clear_stop()`

**Found by** reading, and then by an independent test of the core. A worker's second phase ended with most of its batches untrained.

**Cause.** `clear_stop()` cleared only the stops that the worker had seen, and its own was still on its way.

**Fix.** It also clears the stop that its pending command will make. Waiting for that command was weighed, but `clear_stop()` has no timeout.
A stop that was never sent is not counted, or the worker would pass over another's.

**Tests.** The script of this name, and `test_clearing_covers_a_stop_of_its_own_that_has_yet_to_land`.
