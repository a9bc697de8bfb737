# A link made a partition's column null

**Found by** an independent test of the passes over files. With `current -> day=2`, those rows had no `day`.

**Cause.** The first path to a file gave its partition.

**Fix.** The path with the most keys does.

**Test.** `linked_partition_loses_its_column.py` in tests/bugs.
