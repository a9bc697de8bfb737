# A rollback just before a loop's edit made it skip the next

**Found by** an independent test of the PyTorch adapter.

**Cause.** The edit was noted as written before the job refused it, so the next passed for its repeat.

**Fix.** A refused edit is taken out of that note.

**Test.** The script of this name.
