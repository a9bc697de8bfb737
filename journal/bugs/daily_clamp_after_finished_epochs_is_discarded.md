# A daily clamp after finished epochs was discarded

**Found by** an independent test of the fix to the places of edits. From the second day on it was lost in silence.

**Cause.** Own batches and files after the edit look the same on each day, and were taken for a restart's.

**Fix.** Their first gradient is refused, unless another worker that made the edit is still connected. So is a new named edit after it, and a new pass after a loop that only scores.

**Cost.** [Sound scripts are refused too](daily_clamp_after_pretraining_is_refused.md). Each worker has one more commit for such an edit.

**Test.** The script of this name in tests/bugs, and `test_state_edit_places.py`.
