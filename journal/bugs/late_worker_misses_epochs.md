# A late worker's own batches were never trained

**Found by** an independent test of the adapter. It found the epochs finished, and ended well.

**Cause.** `workers=` could only lower the number of ranks that were waited for, and workers with no rank were never waited for.

**Fix.** The first loop over own batches waits for `workers`, by rank or by number, and so does each meeting after it. A rank beyond that number is refused if it has missed an epoch. See [the design](../meetings.md).

**Cost.** Workers with no rank now wait for a dead one too, with no limit but their `timeout`.

**Open.** With no ranks or names, and `workers` left at 1, a late worker cannot be told from a restart. To refuse it would refuse every restart of a finished script. See [untold_late_worker_misses_epochs](untold_late_worker_misses_epochs.md).

**Test.** `tests/bugs/35-own-batches/late_worker_misses_epochs.py`, and `tests/python/adapter/test_state_meetings.py`.
