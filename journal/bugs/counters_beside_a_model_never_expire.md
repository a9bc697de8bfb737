# Counters beside a model never expired

**Found by** [another fix](scoring_with_a_counter_expires_the_model.md), which left it open. Counters with weightless pushes filled their shard while the model beside them was only scored.

**Cause.** All tables of a shard aged by one clock, which scoring must not move for the model.

**Considered.** Evicting the counters by their stamps cannot work, since all rows get one stamp while the clock stands still. Moving the clock and starting the model's ages again,
as a load does, would keep the model's rows for good beside a steady scorer. A whole clock for each table would make every round visit every table.

**Fix.** A table has the common clock and its *extra clocks*, which are 0 for nearly all. They travel in the ledger, in images, in pins and in followers' pages. If a trainer later saves a clock that was counted as extra,
the table gives one back, so a shared clock ages it once. In async that errs towards keeping rows.

**Test.** `tests/bugs/40-weighing-and-expiry/counters_beside_a_model_never_expire.py`, and `tests/python/test_counters_expiry.py`.
