# A second clamp dropped a slower rank's state

**Found by** an independent test of the fix to the places of edits. With no fault, that rank's scores vanished in each epoch.

**Cause.** A repeatable edit saved `state`, and gave it to any script that had edited weights, as each has after the first block.

**Fix.** That is undone, which reopens [the older bug](repeatable_edit_does_not_end_stopped_epochs.md).

**Test.** The script of this name in tests/bugs.
