# A daily edit after `epochs()` was discarded

**Found by** an independent test of the adapter. From the second day on, a decay under one name was lost with no error.

**Cause.** The record of an edit after `epochs()` had no place.

**Fix.** It has [that of their end](rerun_repeats_the_edit_between_two_epochs.md), also after a further loop over own batches, so the name is refused elsewhere. An edit of 0.8.0 gets the place at which a script first passes over it.

**Test.** The script of this name in tests/bugs.
