# A loop in a Lightning hook got other groups

**Found by** an independent test of the fixes, before their release. After an epoch of 7 batches, a loop with `accumulate=4` in `on_train_epoch_end` took its 4 batches in steps of 1 and 3.

**Cause.** [The fix for a resume amid a group](lightning_resume_amid_a_group_shifts_the_groups.md) shortened the first group of any loop that began while Lightning was training. Between epochs, its count is still that of the last one.

**Fix.** A first group is shortened only if Lightning's epoch has batches left.

**Test.** The script of this name.
