# A named schedule of 0.9.0 began again at 0

Found by an independent test of upgrades. The script had changed `schedule=` to `run=`, as its error said, and trained at 1.0 in
place of 0.28.

**Cause:** old schedules were refused only in the unnamed run, and the error named half of the step.

**Fix:** a run with the name of an old schedule is refused its first scheduler, and told the old position. The error for
`schedule=` names all of the step.

**Test:** `test_an_old_schedule_does_not_begin_again_in_a_run_of_its_name` in `tests/python/adapter/test_state_upgrade.py`, on
jobs that 0.7.0 and 0.9.0 have stored.
