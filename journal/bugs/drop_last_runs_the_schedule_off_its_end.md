# With `drop_last`, a schedule ran off its end

Found by an independent test of the adapter. A `OneCycleLR` that was sized as under DDP raised in the last epoch of every launch.

**Cause:** DDP drops a rest on each rank and a pass drops one, so the pass had a part of a round more, which counted whole.

**Fix:** such a pass has DDP's number of rounds, and its further batches train at the last one's rate. See
[schedules-through-launches](../schedules-through-launches.md).

**Test:** `tests/python/adapter/test_loop_schedule_ends.py`.
