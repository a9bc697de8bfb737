# A data set's StopIteration ended a pass early

**Found by** an independent test of the client. The loop ended well with 70 of 100 items untrained.

**Cause.** The loader's `StopIteration` was let out, though its sampler never ends.

**Fix.** It becomes a `RuntimeError`, as in a generator.

**Test.** `stop_iteration_in_dataset_ends_pass_early.py` in tests/bugs.
