# A kill amid setting aside destroyed the rest

**Found by** an independent test of recovery. The files that had not moved were overwritten.

**Cause.** Nothing finished the move.

**Fix.** The next start does. [The account](../giving-up.md#setting-aside) has the choices and the cost.

**Test.** `tests/bugs/33-recovery/kill_amid_set_aside_destroys_the_rest.py`.
