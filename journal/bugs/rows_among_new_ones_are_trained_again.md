# Old rows among new ones are trained again

This is what is left of [rewritten_rows_are_trained_again](rewritten_rows_are_trained_again.md) and [copied_text_is_trained_again](copied_text_is_trained_again.md).

**Cause.** The job knows files, and not rows. An export that repeats yesterday's rows and a day on which the same clicks really came again have the same bytes, and need different results.
Even to set such a file aside takes a record of every row, and real data repeats rows all the time.

**Tried.** A whole copy is set aside, and so is Parquet that begins as before at its path. Text with under 64 bytes after its first line is left out of that, since an hour's few lines are often equal.
So are equal files that are first seen together: they are the data as it was given, and a new epoch would otherwise warn of a copy that the user has let in.

**Test.** The script of this name.

**Since 0.8.0** [a file is the hash of its bytes](../file-identity.md). The script is open. Outside the contract, and trained again.
