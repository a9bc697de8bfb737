# Short last batches inflated a laggard's step

Found by an independent test of the weighing. A full batch of one of eight ranks moved its row by 0.82, and not by 1/8.

**Cause:** a clock's examples were the sum of each worker's latest batch. The first steps of the next epoch were inflated in the same way.

**Fix:** each worker counts with its usual batch. See [the account](../one-weight-for-each-example.md), also for the costs.

**Tests:** `tests/bugs/40-weighing-and-expiry/short_last_batches_inflate_a_laggards_step.py`, `Fleets.ShortLastBatchesChangeNoOtherStepsWeight` and `PreviewingSplitWaves.NorWithUnevenBatches`.
