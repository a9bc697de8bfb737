# An upgrade repeated an old clamp

**Found by** an independent test of the operator's tools. The restart applied the clamp after the first pass to the third pass's weights.

**Cause.** 0.8.0 kept no record of repeatable edits, so the edit looked new.

**Fix.** The record that closes a place now says that its edits are recorded. Where 0.8.0 has closed it, they count as made. A restart leaves that record as it is.

**Left.** A script's top is every day's place, so an edit there is made once more, as by 0.8.0.

**Test.** `test_state_upgrade.py`, on jobs that `tests/formats/record_edits.py` has stored.
