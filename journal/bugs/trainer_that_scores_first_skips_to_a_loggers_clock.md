# A trainer that scored first skipped to a logger's clock

Found by an independent test of the fixes, before their release. It took 11 steps of 99.

**Cause.** While nobody had trained, the upper median counted all workers. That was added to suit a new test whose quick worker pushed only empty steps.

**Fix.** It is undone, and that test's quick worker trains.

**Test.** `tests/bugs/40-weighing-and-expiry/trainer_that_scores_first_skips_to_a_loggers_clock.py`.
