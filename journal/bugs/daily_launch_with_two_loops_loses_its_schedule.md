# A daily launch with a `FilePass` and a second loop took its schedule back

An independent test of the clients saw positions 0, 2 and 4 in place of 0, 4 and 8, or a refusal of the second day.

**Cause:** a loop that goes on for days kept its first day's place in the schedule, and its settings were compared at that place.

**Fix:** such a loop has no fixed place. See [schedules-through-launches](../schedules-through-launches.md#data-that-lasts-for-days).

**Test:** `tests/python/adapter/test_loop_schedule_ends.py`.
