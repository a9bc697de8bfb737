# An export took a refused read for a missing file

Reading the code found it. One refusal by the bucket let it replace the promoted export.

**Cause.** Every failure to open the promoted files counted as their absence.

**Fix.** If the promoted file is there and cannot be read, no file in its folder is replaced.

**Test.** `test_a_promoted_file_that_cannot_be_read_is_not_taken_for_gone`.
