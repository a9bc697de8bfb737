# One skipped batch halved a worker's schedule

Found by an independent test of the PyTorch adapter. It ended at step 50 of 100.

**Cause:** the whole pass was divided by the largest step so far.

**Fix:** the size changes only after two equal steps, and only for the rest of the pass.

**Tests:** `tests/bugs/17-schedules/skipped_batch_halves_schedule.py`, and `tests/python/test_torch_schedules.py`.

**In 0.8.0** the code above is gone. The script is back since 0.9.0. Right with `skip()`. [adapter-bugs-loop.md](../adapter-bugs-loop.md) names its test.
