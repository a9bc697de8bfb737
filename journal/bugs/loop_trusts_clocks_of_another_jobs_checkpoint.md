# A loop trusted the clocks of another job's checkpoint

**Found by** an independent test of rollbacks.

**How it showed.** After `restore --replace` from yesterday's job, a loop went on at batch 21, though the job held none of its first 20.

**Cause.** The checkpoint's position for that name was a bare clock, which the loop compared with its own.

**Fix.** A position names the session whose step it is, and a stranger's never compares as one's own: see [the design](../step-fates.md), which has the cost.
Clearing the number for another job's checkpoint was not enough. A loop with cursors would take 0 for its own start, and go on under the stranger's cursor.

**Tests.** The script with its variants, and `tests/python/test_rollback_fates.py`.
