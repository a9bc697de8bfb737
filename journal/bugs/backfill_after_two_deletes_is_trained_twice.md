# A Delta backfill after two deletes was trained twice

**Found by** an independent test of the connectors. Two commits emptied a partition, and two appends refilled it. The second was trained.

**Cause.** The pass counted each delete apart, and kept ranges only for the partial one. The first append paid off the other
count, and the second lay outside those ranges, so it passed for new.

**Fix.** A partition that is owed rows in both ways has one count, with no ranges. Stored cursors are read so too.

**Cost.** If only some of the rows come back, one more append to that partition may be set aside.

**Test.** The script of this name.
