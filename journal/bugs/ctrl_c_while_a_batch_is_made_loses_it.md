# Ctrl-C during a draw lost the batch

**Found by** an independent test of the client. The loop was entered again and ended well, one batch short.

**Cause.** Python code ran between the draw and the store, and between the loop's queues.

**Fix.** No such code runs while a batch is in no list. A generator that the interrupt has ended is no longer taken for finished.

[The account of batches](../own-batches.md) has the design, what failed and the costs.

**Test.** `ctrl_c_while_a_batch_is_made_loses_it.py` in tests/bugs. `tests/python/test_own_batches.py` has cases of the same kind.
