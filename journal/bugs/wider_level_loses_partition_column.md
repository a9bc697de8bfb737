# A pass that was given the whole table later lost a partition column

**Found by** an independent test of the data sources.

**Cause.** The keys came from the loop that first read the file.

**Fix.** The keys below this loop's place count too.

**Test.** `wider_level_loses_partition_column.py` in tests/bugs.
