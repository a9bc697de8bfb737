# A rate from the script's own count of steps drifts

It was a known issue. When a worker leaves near the end of a pass, the others take more steps than DDP's, and their rates run on.
**It is open.**

**Cause:** the adapter cannot move such a rate. It refuses it only once the worker is 10 steps and 5% of the pass off.

**Not fixed:** under a bound, workers are always some steps apart, so a tighter limit would refuse ordinary hand-written warm-ups.

**Tests:** `tests/bugs/17-schedules/own_count_of_steps_drifts.py`.
