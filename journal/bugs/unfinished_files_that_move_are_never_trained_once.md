# Unfinished files that moved to another partition were set aside

**Found by** an independent test of [the fixes to passes over files](../what-a-pass-leaves-out.md), which had caused it.

**Cause.** The rule for moved files did not ask whether the pass had finished them.

**Fix.** An unfinished part with those bytes goes on from the new path.

**Test.** `test_unfinished_files_are_followed_into_another_partition` in tests/python/test_file_identity.py.
