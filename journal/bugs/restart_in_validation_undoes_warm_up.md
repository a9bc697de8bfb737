# A restart during validation set every worker's rate back

Found by an independent test of the PyTorch adapter. Both workers ended at a hundredth of the rate.

**Cause:** the restarted worker skipped the finished pass with its warm-up at the epoch's start, and saved that rate with its
plateau.

**Fix:** a loop over a pass that gives no batch puts the schedulers where the job's record of that pass has them.

**Tests:** `tests/bugs/17-schedules/restart_in_validation_undoes_warm_up.py`, and
`tests/python/test_torch_interrupted_schedules.py`.

**In 0.8.0** the code above is gone. The script is back since 0.9.0. Right with `scheduler=`. [adapter-bugs-loop.md](../adapter-bugs-loop.md) names its test.
