# A restart never trained the rest of a shared iterator

**Found by** an independent test of this release's fixes. An epoch took its loader in slices, with a named edit after each. After a restart, the last slices were left out.

**Cause.** A restart [passed over a loop that an edit had followed](k15_kill_in_validation_trains_the_epoch_twice.md) without drawing its batches, so the next loop got them in place of its own.

**Fix.** It leaves a loop's batches undrawn only if the source is known to begin afresh: a sequence, an array, or a `DataLoader` with one of PyTorch's samplers.
Of any other source, it [draws the batches and compares them](restart_trains_a_generator_on_top_of_its_edit.md).

**Test.** The script of this name, and `test_state_own_loops.py`.
