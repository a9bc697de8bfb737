# A rerun repeated the edit between two `epochs()`

**Found by** an independent test of the adapter. The rerun zeroed a head again and skipped its finished tuning.

**Cause.** The end of `epochs()` counted as a place that each day comes to, because a script may raise the count.

**Fix.** The place has the name and the count that the script asks for. Once the epochs are over for good, that count is fixed. If they go on, as after a preemption, the place forgets its edits.

**Set aside.** The number of finished epochs differs between ranks that leave at different times. Closing the place for good, as after a pass, would refuse a daily script whose edit has the day in its name.

**Cost.** A daily script that comes through finished epochs to a repeatable edit [is refused](daily_clamp_after_pretraining_is_refused.md).

**Test.** The script of this name in tests/bugs, and `test_state_edit_places.py`.
