# `mode --wait` named nobody

**Found by** an independent test of the core. With only idle workers, it timed out with "The job says:" and nothing more.

**Cause.** The job names only workers that others wait for.

**Fix.** The command names those that are below the boundary.

**Test.** `test_a_wait_for_a_mode_names_the_workers_that_are_idle`.
