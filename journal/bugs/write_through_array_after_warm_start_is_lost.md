# A write through a kept array was lost after a warm start

**Found by** an independent test of the fix of [write_through_kept_slice_is_lost](write_through_kept_slice_is_lost.md).

**Cause.** A warm start left no copy of the table by which to find such a write.

**Fix.** It brings the views up to date, as a later load does.

**Test.** The script of this name.
