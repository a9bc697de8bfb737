# In async, rows stopped expiring once a faster worker had left

Found by an independent test of the tables. A table that should have held 6 MB filled its shard, which then refused every step for good.

**Cause.** Rows aged only when a clock's number was trained for the first time. In async, those who remain may be any number of clocks behind the highest, so no time passed until they had caught up.

**Fix.** From ledger rules 9, the ledger counts each worker's steps in async since rows last aged. Beyond two windows of them, each further step is a clock, once for the whole fleet. A new clock's number starts all counts again.

**What failed.** Moving the front back at a departure misses a quick worker that stays and idles. Skipping the laggards ahead breaks the promise that `begin()` gives the next clock. One window was too few: an existing test has a worker that is only late by five.
The simulator's model disagreed at first, because a `window` may change between rounds.

**Cost.** Behind a front that stands still, rows last two windows longer than `expire_after`. Behind one that moves more slowly than the rest, they age at less than the quickest worker's pace until that has caught up.

**Tests.** `tests/bugs/40-weighing-and-expiry/async_table_with_expiry_fills_shard_for_good.py` and `tests/ledger/ageing_test.cc`. The simulator's model and the audit's `rows_expire_on_time` pinned the old count, and now follow this one.
