# Open: lists are refused after a first file that had only pairs

**Found by** an independent test of the fix of [later_day_reads_lists_as_numbers](later_day_reads_lists_as_numbers.md), whose cost it is.

**Cause.** The first file's `3,17` was read as a number, so a later `1,2,3` is refused, with the advice to pass `--multi`.

**Tried.** Before, the column changed its meaning in silence. To follow the later file would have a second run read the first otherwise, and train it again.

**Test.** The script of this name.
