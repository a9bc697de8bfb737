# After a rollback, a window called present files gone

**Found by** an independent test of the clients and connectors.

**Cause.** The job took a filtered listing for a whole one.

**Fix.** The worker looks for each undone file that it has not listed. One that is there stays undone, and is named until a loop trains it. Excluded files are no longer called gone.

**Test.** `test_undone_days_outside_a_window_are_named_until_they_are_trained` in tests/python/test_bad_days.py.
