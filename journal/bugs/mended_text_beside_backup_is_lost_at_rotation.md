# Mended text beside its damaged backup was never trained once it was rotated

**Found by** an independent test of the fix of [deleting_set_aside_text_trains_its_copy_twice](deleting_set_aside_text_trains_its_copy_twice.md), which caused it.

**Cause.** The damaged file had become a copy of its backup. The two [swapped roles](mended_text_is_taken_for_its_bad_backup.md) only if it changed under its own name.

**Fix.** They also swap when the listing lacks it, once for each state of the files that may hold it.

**Test.** The script of this name.
