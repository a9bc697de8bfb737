# A loop after a `break` went back to the wrong cursor

**Found by** an independent test of the core. The last step before a `break` was undone, and the next loop moved the cursor past its batch.

**Cause.** A loop paired its first batch with the position that was saved as it began, though the last loop's steps were still pending.

**Fix.** A loop begins after the worker's last push. A checkpoint without that push is a place to which it cannot return, so it raises `RolledBack`.

**Test.** The script of this name in `tests/bugs/35-own-batches`.
