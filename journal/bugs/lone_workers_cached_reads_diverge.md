# A lone worker's cached reads made momentum diverge

Found by an independent test of the fixes, before their release. It took a twenty-fifth of the highest rate of lockstep.

**Cause.** The first fix of [their damping](lone_workers_cached_reads_are_damped.md) gave such reads no age, though they lacked up to a window of the worker's own steps.

**Fix.** They are exact, as its plain reads are.

**Test.** `tests/bugs/40-weighing-and-expiry/lone_workers_cached_reads_diverge.py`.
