# One `1,5` among decimal points had all later decimal commas split

**Found by** an independent test of the fix of [predict_reads_cells_otherwise_than_train](predict_reads_cells_otherwise_than_train.md), which caused it.

**Cause.** Any one pair that was split marked its column for good as one whose commas show no decimal mark.

**Fix.** A column that has decimal points is not marked. In one that is, a cell such as `0,05`, which can be no pair of ids, has its commas count again.

**Test.** The script of this name.
