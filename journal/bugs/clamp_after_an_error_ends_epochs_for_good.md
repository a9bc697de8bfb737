# A clamp after an error ended epochs for good

**Found by** an independent test of the fix to the places of edits. The restart trained none of the remaining epochs.

**Cause.** A repeatable edit ended epochs that were left between loops, where an error looks like a `break`.

**Fix.** That is undone, which reopens [the older bug](repeatable_edit_does_not_end_stopped_epochs.md).

**Test.** The script of this name in tests/bugs.
