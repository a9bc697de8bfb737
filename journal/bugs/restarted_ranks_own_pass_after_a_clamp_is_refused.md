# A restarted rank's own pass after a clamp is refused

**Open.** Found by an independent test of the fixes for 0.9.0. A rank's restart is refused if it died between a repeatable edit after `epochs()` and a pass of its own.

**Cause:** a pass that no rank has begun looks like a new day's. No fix has been tried.

**Test:** `tests/bugs/32-edits/restarted_ranks_own_pass_after_a_clamp_is_refused.py`.
