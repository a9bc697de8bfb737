# A rotation in a bucket removed a checkpoint that was being read

It was on the list of known bugs. Reading the code also found that the notice of a killed rollback kept its checkpoint for ever, and that any name that began with `checkpoint-` counted as a series' member.

**Cause.** Only a rollback put up a notice, and nothing told whether its owner lived.

**Fix.** Every reader puts one up, if its keys may write. [Notices lapse](../waits-that-end.md).

**Test.** `test_a_rotation_leaves_the_checkpoint_that_an_export_is_reading`, and the two tests after it.
