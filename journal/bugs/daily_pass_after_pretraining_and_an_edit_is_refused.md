# A day's pass after pretraining and an edit was refused

**Found by** an independent test of the adapter. Release 0.8.0 ran the script rightly.

**Cause.** A named edit after `epochs()` was judged as one at the top of a script.

**Fix.** The end of `epochs()` is [a place of its own](rerun_repeats_the_edit_between_two_epochs.md). A repeatable edit there [is still refused](daily_clamp_after_pretraining_is_refused.md).

**Test.** The script of this name in tests/bugs, and `test_state_edit_places.py`.
