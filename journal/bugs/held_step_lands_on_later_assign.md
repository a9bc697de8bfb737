# A loop's last step landed after a later `assign`

Found by an independent test of the fix that leaves a lone worker's last step open, which caused it.

**Cause:** the worker's other calls end that step first, and `assign` did not.

**Fix:** it does.

**Test:** `tests/bugs/11-accumulation/held_step_lands_on_later_assign.py`.
