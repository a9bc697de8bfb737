# The first lockstep step missed rank 0's buffer

**Found by** an independent test of the PyTorch adapter.

**How it showed.** Rank 0 set a buffer after making the optimizer. The other ranks computed their first gradients with the old value.

**Cause.** Only parameters and rows made a warm start. A buffer went with rank 0's first step.

**Fix.** In lockstep on a new job, rank 0 writes its changed buffers before it lets the others begin.

**What is left.** [The same between loops](rank_0s_buffer_comes_a_step_late.md).

**Test.** The script of this name.
