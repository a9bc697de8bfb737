# A quick restart still counted its dead self

**Found by** an independent test of the fix for restarts. In async, a lone worker's steps had half their weight for half of `silent_timeout`.

**Cause.** The new process joined before the old one was given up. After a restart of the whole job, that lasted for `idle_timeout`.

**Fix.** [A new name waits](../a-workers-own-pace.md#a-newcomer-after-a-kill) while no trainer is connected.

**Test.** `tests/bugs/40-weighing-and-expiry/quick_restart_still_counts_its_dead_self.py`, and `Newcomer` in `tests/sim/paces_test.cc`.
