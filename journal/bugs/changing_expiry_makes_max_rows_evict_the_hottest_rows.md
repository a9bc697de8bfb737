# A new expiry made `max_rows` evict the hottest rows

**Found by** an independent test of the tables' options. After `max_rows=2000 expire_after=none`, about 80 of 100 hot rows were gone, and cold ones stayed.

**Cause.** A new expiry made all rows equally old, so they went by their keys.

**Fix.** Rows keep their ages. [The account](../ages-through-a-change.md).

**Test.** `MaxRows.ANewExpiryLeavesTheHotRowsHot`, and the searches against plain tables in `tests/model/max_rows_test.cc` and `alter_test.cc`.
