# A laggard was weighed by the others' last batch size

Found by an independent test of the fixes, before their release. Its steps weighed 0.02 or 0.84 where theirs had weighed 0.25.

**Cause.** The record of the fleet joined turns by their number of workers alone.

**Fix.** It joins them only if their examples also lie in one class of about an eighth.

**Test.** `tests/bugs/40-weighing-and-expiry/later_batch_size_misweighs_a_laggard.py`.
