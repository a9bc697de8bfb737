# A batch across two files rounded decimals

**Found by** an independent test of the data sources.

**Cause.** pyarrow promotes decimals to floats with no check.

**Fix.** Such a join takes the path that compares values, and else the batch ends with its file.

**Test.** `batch_across_files_rounds_decimals.py` in tests/bugs.
