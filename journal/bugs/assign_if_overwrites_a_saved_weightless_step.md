# A conditional assignment erased a weightless step

**Found by** an independent test of the C++ client.

**How it showed.** `no_step_since` and `untrained` both held after a counter's push was saved.

**Cause.** The ledger went by a step's weight. A restore also left `stepped_at` as it was, which in a new job is 0.

**Fix.** From rules 9, any step that touches a shard moves `stepped_at`, a restore sets it from the checkpoint, and `untrained` tests it.

**Cost.** None. Weightless steps that 0.8.0 saved left no trace, so they still do not count for `untrained`.

**Test.** The script `assign_if_overwrites_a_saved_weightless_step.py`, and `conditions_test.cc`.
