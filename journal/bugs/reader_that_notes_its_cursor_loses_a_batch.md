# A reader that noted its cursor lost a batch

Found by an independent test of the fixes, before their release.

**Cause.** Any change to a source's attributes was taken for a move back to the cursor.

**Fix.** Only a change to what its draws change is. After any other, a loop with unsaved batches is refused, with what to write.

**Test.** `tests/bugs/35-own-batches/reader_that_notes_its_cursor_loses_a_batch.py`.
