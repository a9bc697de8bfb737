# `drop_last` skipped whole batches

**Found by** an independent test of the core. With workers of two batch sizes, a pass skipped more items than the larger batch holds.

**Cause.** The Python loop used up any offer under its batch, though others held items that would fill it. The C++ loop and passes over files handed such an offer on.

**Fix.** It skips a short offer only if that is the last of the pass, or is just what the pass's size leaves over while the others hold whole batches. Otherwise it takes none, and `take(0)` hands the items to a worker that has more.

**Rejected.** To skip only the very last items: an ordinary fleet's pass would take one more clock. So with unlike batch sizes, one remainder can by chance be skipped besides the last.

**Test.** The script of this name.
