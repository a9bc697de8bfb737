# The manual's schedule stopped short under `min_workers`

Found by an independent test of the adapter. A cosine ended at 85% of its first rate.

**Cause:** the adapter divided by the operator's `min_workers`, which the script could not see in `worker.workers`.

**Fix:** a scheduler is refused there until the script says `workers=`. See
[schedules-through-launches](../schedules-through-launches.md).

**Test:** `tests/python/adapter/test_loop_schedule_ends.py`.
