# After a kill, the short batch held the schedule back

Found by an independent test of the PyTorch adapter. A restart trained a pass's short last batch while the dead worker still held one, which then got the rate of the step before.

**Cause:** a pass's progress counts a short batch as a fraction, and the position was rounded down.

**Fix:** it is rounded up if only whole steps are left. Always rounding up would misplace trimmed sets of micro-batches, which are left as they were.

**Test:** `tests/bugs/41-rates/kill_lets_the_short_batch_hold_the_schedule_back.py`.
