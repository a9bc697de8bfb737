# A slow rank took its schedule back to the epoch's start

Found by the comparison with DDP, under load. After a restart, two of four ranks began at position 0 and the others at 2.

**Cause:** a rank goes on if its loader is not as long as the record's. A faster rank had already written the new length there.

**Fix:** a rank that goes on keeps the record's length, so all judge by the same number.

**Tests:** `test_a_rank_that_restarts_slowly_goes_on_where_the_others_do` in `tests/python/test_torch_schedules.py`.
