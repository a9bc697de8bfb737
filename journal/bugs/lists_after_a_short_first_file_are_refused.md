# Lists were refused after a first file that had only pairs

**Found by** an independent test of the fix of [later_day_reads_lists_as_numbers](later_day_reads_lists_as_numbers.md), whose cost it was.

**Cause.** The first file's `3,17` was read as a number, so a later `1,2,3` was refused, even in the same command.

**Fix.** Nothing is trained until all files are read. So if a later file shows lists in its first 200 lines, all are read again, and the order of the files no longer matters.
The refusal stays where the evidence conflicts, as with `3,05`, where a pipe cannot be read again, and where an earlier run has trained the pairs as numbers. The `--multi` that it asks for now [keeps the column's weights](later_multi_orphans_weights.md).

**Test.** The script of this name, and `AnyFileOfARunShowsThatAColumnHoldsLists`.
