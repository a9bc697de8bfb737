# A clamp put a dead launch's score in `state`

**Found by** an independent test of the fix to the places of edits. After a restart, the score did not fit the model.

**Cause.** A repeatable edit saved `state`, and the restart's steps did not drop that.

**Fix.** That is undone, which reopens [the older bug](repeatable_edit_does_not_end_stopped_epochs.md).

**Test.** The script of this name in tests/bugs.
