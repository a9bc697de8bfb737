# Validation got a restart under a new name refused

**Found by** an independent test of this release's fixes. The script trained only passes, and scored in `steps()`.

**Cause.** [The refusal of a new name](untold_late_worker_misses_epochs.md) went by a record that any loop over own batches writes.

**Fix.** It goes by one that the first gradient of such a loop writes.

**Cost.** A commit in each launch that trains its own batches under a name.

**Test.** The script of this name.
