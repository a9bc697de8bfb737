# After a reload, a Delta table with retention had its new days set aside

**Found by** an independent test of the fixes for files. It lost as many days as retention had ever deleted.

**Cause.** [One count for a partition's deletes](backfill_after_two_deletes_is_trained_twice.md) dropped the ranges that proved those days new.

**Fix.** That is undone.

**Test.** The script of this name.
