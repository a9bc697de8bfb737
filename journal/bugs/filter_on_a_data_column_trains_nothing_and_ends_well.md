# Filters over a folder with no partitions trained nothing, and ended well

**Found by** an independent test of [the fixes to passes over files](../what-a-pass-leaves-out.md), which had caused it.

**Cause.** Every file counted as a stray, so the filters were never checked.

**Fix.** They are refused, unless a waiting loop sees no Parquet yet.

**Test.** `test_filters_over_a_folder_with_no_partitions_are_refused` in tests/python/test_bad_days.py.
