# A launch that caught up on two days reset the schedule for good

An independent test of the clients found it. No release had it.

**Cause:** a second scheduler of one kind in a launch was always taken to say that each loop has its own.

**Fix:** not once a launch has gone on from another's position, which the run now records. If the very first launch has two days, nothing tells it from a script
with a schedule for each pass, so later launches log that they begin at 0.

**Test:** `tests/python/adapter/test_loop_schedule_ends.py`.
