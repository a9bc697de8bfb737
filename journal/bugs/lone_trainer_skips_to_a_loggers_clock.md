# A lone trainer skipped to a logger's clock

Found by an independent test of the fixes, before their release. A loop that ends at clock 100 took 8 to 20 steps.

**Cause.** The upper median, to which the laggard of two catches up, counted workers whose steps are all weightless.

**Fix.** It counts only the others.

**Test.** `tests/bugs/40-weighing-and-expiry/lone_trainer_skips_to_a_loggers_clock.py`.
