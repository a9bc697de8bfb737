# A script that never closed its worker passed its schedule on

Found by an independent test of the PyTorch adapter. The next day began at the decayed rate.

**Cause:** only `close()` marked a launch as ended.

**Fix:** see [known_b4_day_two_inherits_schedule](known_b4_day_two_inherits_schedule.md).

**Tests:** `tests/bugs/17-schedules/unclosed_script_passes_schedule_on.py`.
