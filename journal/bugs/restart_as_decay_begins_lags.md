# A kill as a decay begins leaves it a step late

Found while fixing [rollback_undoes_finished_warm_up](rollback_undoes_finished_warm_up.md). **It is open.**

**Cause:** a step's record is pushed before the script steps its scheduler. One that has stood still has a pace only after two
moves, so the records of those two steps lack one.

**Not fixed:** the trial step that mends a [schedule's first step](kill_at_first_step_lags_schedule.md) cannot tell a move that
the record lacks from one that is only now due, as for a scheduler that is stepped every third batch.

**Tests:** `tests/bugs/17-schedules/restart_as_decay_begins_lags.py`.
