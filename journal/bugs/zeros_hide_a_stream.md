# Zeros hid a compressed stream

**Found by** its authors, who had noted it as a limit. A stream that was never written passed for padding if it filled a
block of 512 bytes.

**Cause.** Nothing in the file tells the two apart, and we guessed.

**Fix.** 20 zeros or more, the length of the shortest stream, are damage, in a pass and in `train`. A tar or zip may still be
padded, since it shows where it ends.

**Test.** `test_a_damaged_second_stream_is_named` and `TakesNoZerosForPaddingThatMayBeAStream`.
