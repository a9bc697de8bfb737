# A replaced worker slowed the schedule for good

It was a known issue. A worker froze, its replacement came a second later, and the decay ran for three workers in place of two.

**Cause:** the coordinator counts a silent worker as present for 2 s, and the adapter keeps the highest count.

**Fix:** it counts the most workers that were heard in the pass at the same time. A worker whose step waits for its round counts
as heard, so a lockstep round always has all who took part.

**Tests:** `tests/bugs/17-schedules/known_b10_replaced_worker_slows_schedule.py`.
