# A delete in two Delta partitions set aside an append to a third

**Found by** an independent test of the fixes to the data sources, before their release.

**Cause.** Partitions that lost some rows were known only as a range, with one count, and only an append paid that off.
So new rows were also set aside after `RESTORE` had brought the deleted ones back.

**Fix.** The latest 64 such partitions each have their own count. Every commit pays it by one rule: with the rows that the
partition gains, in files that may hold deleted rows, beyond what it is owed for having been emptied.

**What is left.** Every answer carries the cursor, so earlier partitions still share a range and a count, and all share the
ranges of their columns.

**Test.** `delete_sets_aside_other_partitions_append.py` in tests/bugs.
