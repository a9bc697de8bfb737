# A rank waited for an epoch that was finished

**Found by** an independent test of the adapter. It had stalled at the last meeting while rank 0 restarted.

**Cause.** It passed the barrier and then read rank 0's record, which the restart had lowered.

**Fix.** The ledger checks the needed ranks as it opens the seats, and a rank's record only grows. A finished epoch needs nobody. See [the design](../meetings.md).

**Test.** `tests/bugs/37-barriers-and-stops/rank_waits_for_an_epoch_that_is_finished.py`.
