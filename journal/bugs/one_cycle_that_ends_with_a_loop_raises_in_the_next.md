# A daily `OneCycleLR` raised on its second day

Found by an independent test of the fix of daily schedules, which had caused it.

**Cause:** schedules went on through the launches of the unnamed run too, and a cycle that stood exactly at its end was not held.

**Fix:** only a named run goes on, and is refused if its cycle is over. In epochs, an ended cycle goes back to its last step.
See [schedules-through-launches](../schedules-through-launches.md).

**Test:** the last two in `tests/python/adapter/test_loop_schedule_ends.py`.
