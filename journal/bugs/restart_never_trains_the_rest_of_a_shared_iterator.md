# A restart never trained the rest of a shared iterator

**Found by** an independent test of this release's fixes. An epoch took its loader in slices, with a named edit after each. After a restart, the last slices were left out.

**Cause.** A restart [passed over a loop that an edit had followed](k15_kill_in_validation_trains_the_epoch_twice.md) without drawing its batches, so the next loop got them in place of its own.

**Fix.** It passes over a loop only if the source is known to begin afresh: a sequence, an array, or a `DataLoader` with one of PyTorch's samplers.
To draw the batches and discard them would not do, since a restart may shuffle otherwise.

**Cost.** A loop over any other source is trained again on top of its edit, as in 0.8.0.

**Test.** The script of this name, and `test_state_own_loops.py`.
