# `drop_last` skips a remainder for each batch size

**Found by** its authors, who had noted it as a limit. With batches of 64 and 40, a pass skipped 72 items.

**Cause.** A worker skips what the pass leaves over while others hold whole batches of its size. Those can come back, and go to a worker with another size.

**Open.** To skip only the very last items [was rejected](drop_last_skips_whole_batches.md), since it costs an ordinary pass one more clock.

**Test.** `tests/bugs/45-files/drop_last_skips_a_remainder_for_each_batch_size.py`.
