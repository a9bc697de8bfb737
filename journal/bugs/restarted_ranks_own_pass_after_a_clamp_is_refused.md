Closed in 0.10.0: see [runs, verdicts and reads](../adapter-runs-and-verdicts.md).

# A restarted rank's own pass after a clamp is refused

**Open.** Found by an independent test of the fixes for 0.9.0. A rank's restart is refused if it died between a repeatable edit after `epochs()` and a pass of its own.

**Cause:** a pass that no rank has begun looks like a new day's.

**Why it stays:** the job knows the sessions that have made the edit, but not their ranks. With a record of those, a rank that never came to the edit could pass, but that is a change of the stored format.
It would not help one that died after the edit, nor tell a restart from tomorrow's launch of that rank alone.

**Test:** `tests/bugs/32-edits/restarted_ranks_own_pass_after_a_clamp_is_refused.py`.
