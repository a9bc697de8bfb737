# A relaunch kept the first launch's starting weights

**Found by** the developers, and shown by an independent test of the PyTorch adapter.

**Cause.** Starting values count only in the declaration that creates a table.

**Fix.** On a job that holds no step, rank 0 of the same script writes its weights as a warm start.

**Rejected.** A refusal, as in 9320f38, stops every script with random weights that died before its first step. Always writing would erase what a script has set the job up with.

**Left.** The job keeps its weights, with the warning, if the first launch loaded or set more than this one, if another rank's step comes first, or above 1 GiB.
Rows that the servers draw keep the first launch's `init`.

**Test.** The script of this name, and `tests/python/test_torch_shapes.py`.
