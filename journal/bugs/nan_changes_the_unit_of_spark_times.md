# A NaN beside a Spark time changed the time's unit

**Found by** an independent test of the fixes to the data sources, before their release.

**Cause.** To find times that overflow nanoseconds, two reads of a whole column were compared, and NaN differs from itself.

**Fix.** Only the times in the column are compared.

**Test.** `nan_changes_the_unit_of_spark_times.py` in tests/bugs.
