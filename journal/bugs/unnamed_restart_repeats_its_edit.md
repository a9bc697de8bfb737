# Open: a restart with no name to go by makes its first edit again

**Found by** reading, during the fix of [restarted_script_repeats_its_edit](restarted_script_repeats_its_edit.md).

**Cause.** The script's batches are its own, or it died between the edit and its first loop. The job then has no name by which to tell a restart from another run.

**Tried.** Taking every launch that did not close its worker for a crash would silently skip the edit of a daily script, or of one that only edits, if it never calls `close()`.

**Test.** The script of this name.
