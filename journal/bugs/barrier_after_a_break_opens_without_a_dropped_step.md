# A barrier opened without a dropped step

It was on record as a limit of 0.10.0. The other ranks validated 7 steps of 8, and only the rank that had lost it heard, at
`close()`.

**Cause:** a seat is taken once its worker's steps are settled, whether saved or dropped.

**Fix:** Python's `barrier()` first waits for the steps of its loops, and raises `StepDropped` for one that no loop has repeated.

**Test:** `test_a_barrier_does_not_open_without_a_step_that_was_dropped_before_a_break` in `tests/python/test_barriers.py`. It
replaces a script that asserted the old result.
