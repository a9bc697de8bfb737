# `drop_last` skipped a remainder for each batch size

**Found by** its authors, who had noted it as a limit. With batches of 64 and 40, a pass skipped 72 items.

**Cause.** A worker skipped what the pass leaves over while others held whole batches of its size. Those can come back, and go to a worker with another size.

**Fix.** It skips only the very last items, as C++ and passes over files do. Nobody can know which batch sizes are yet to come.

**Cost.** A fleet's pass can take one more clock, whose steps are empty. For that, this fix [had been rejected](drop_last_skips_whole_batches.md). Three ranks in lockstep, with AdamW and `StepLR`, reached the same weights and rate as before.

**Test.** `tests/bugs/45-files/drop_last_skips_a_remainder_for_each_batch_size.py`.
