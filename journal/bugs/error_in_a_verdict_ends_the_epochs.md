# A caught error in a verdict ended the epochs for good

It was on record as a limit of 0.10.0. So did an edit in a `finally`.

**Cause:** going on after `epochs()` was taken for a `break`.

**Fix:** only `stop_job()` ends them. After leaving, only the same epochs may follow. See
[loops-that-are-left](../loops-that-are-left.md).

**Test:** `tests/python/adapter/test_state_left_epochs.py`, and a mutant of the programs.
