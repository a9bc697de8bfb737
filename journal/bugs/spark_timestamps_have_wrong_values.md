# Spark's timestamps overflowed

**Found by** an independent test of the data sources.

**Cause.** pyarrow reads INT96 as nanoseconds, and wraps around outside 1677 to 2262.

**Fix.** A table's pieces are read in microseconds and cast to its schema. A `FilePass` keeps pyarrow's nanoseconds, so
that programs keep their units, and gives microseconds only for a row group that would overflow. It decodes such columns
twice.

**Test.** `spark_timestamps_have_wrong_values.py` in tests/bugs.
