# A restart with the saved rate decayed twice

Found by an independent test of the fixes to the PyTorch adapter. A script made its optimizer with the rate from its own checkpoint, and trained at 0.0625 for 0.25. No release had this.

**Cause:** [a newly named rate](epochs_put_the_old_rate_back.md) was always taken for a new base of the schedule.

**Fix:** if the job has reached that very rate, nothing is scaled.

**Limit:** a checkpoint that is an epoch ahead of the job's state names another rate, which still counts as a new base. The changelog says to name the base.

**Test:** `tests/bugs/41-rates/restart_with_the_saved_rate_decays_twice.py`.
