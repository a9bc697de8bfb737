# A clamp erased other workers' saved steps

**Found by** an independent test of the PyTorch adapter.

**How it showed.** With four workers in the default mode, 6 to 9% of the weights lost an acknowledged step.

**Cause.** Once another edit had come, the block's old result was written over the newest weights. Only a copy that began from the very same values was recognised.

**Fix.** An edit counts as made at the version that it read, and adds only what earlier edits have not. See [the design](../repeatable-edits.md).

**What did not work.** Two earlier fixes recognised copies of an edit by a digest. Workers outside lockstep seldom read equal values.

**Cost.** A log of the last 256 edits in the job.

**Test.** The script `one_clamp_on_two_workers_overwrites_saved_steps.py`, and `test_state_repeatable.py`.
