# A new scheduler stopped another from following the data

Found by an independent test of the PyTorch adapter. A decay of 120 steps ended at 84 and 156.

**Cause:** new schedulers replaced all that were followed.

**Fix:** they replace only those on the same groups, and one of those is followed again as soon as it moves.

**Tests:** `tests/bugs/17-schedules/second_scheduler_unhooks_first.py`, and `tests/python/test_torch_schedules.py`.

**In 0.8.0** the code above is gone. The script is back since 0.9.0. Right. [adapter-bugs-loop.md](../adapter-bugs-loop.md) names its test.
