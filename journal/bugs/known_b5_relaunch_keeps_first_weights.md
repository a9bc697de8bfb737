# Open: a relaunch keeps the first launch's starting weights

**Found by** the developers, and shown by an independent test of the PyTorch adapter.

**Cause.** Starting values count only in the declaration that creates a table. Rank 0 warns that its own are not used.

**Tried.** On a job that held no step, rank 0 of the same script wrote its weights as a warm start.
That was undone, since it [erased assigned weights](relaunch_erases_assigned_rows.md).

**Rejected.** A refusal, as in 9320f38, stops every script with random weights that died before its first step.

**Test.** The script of this name.
