# `drop_last` skipped whole batches

**Found by** an independent test of the core. With workers of two batch sizes, a pass skipped more items than the larger batch holds.

**Cause.** The Python loop used up any offer under its batch, though others held items that would fill it. The C++ loop and passes over files handed such an offer on.

**Fix.** It skips a short offer only if that is the last of the pass. Otherwise it takes none, and `take(0)` hands the items to a worker that has more.

**Failed.** To save a clock by also skipping what the pass's size leaves over, while others hold whole batches. That [skipped a remainder for each batch size](drop_last_skips_a_remainder_for_each_batch_size.md).

**Test.** The script of this name.
