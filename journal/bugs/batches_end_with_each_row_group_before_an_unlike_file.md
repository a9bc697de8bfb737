# Batches ended with each row group before an unlike file

Found by an independent test of the fixes. A file's last 232 rows came as 24 batches, since the next file's types did not fit.

**Cause.** Once a batch could not be joined, it ended with its first row group.

**Fix.** It is tried with the rest of its file first. Only row groups that do not fit each other, as with Spark's far dates, still end it.

**Test.** `batches_end_with_each_row_group_before_an_unlike_file.py`.
