# Lightning lost a batch to a dropped step

**Found by** its authors, who had noted it as a limit. `fit()` returned with the epoch's last batch untrained.

**Cause.** Lightning leaves the loop after its length, and a repeat counted among those.

**Fix.** The epoch is lengthened by the batches that come again. A `break` amid a group of accumulated batches is still an error, which an export or a checkpoint now raises too.

[The account of batches](../own-batches.md) has the design, what failed and the costs.

**Test.** `k12_lightning_loses_a_batch_to_a_dropped_step.py` in tests/bugs. `test_a_dropped_step_is_made_up_for` compares with Lightning alone.
