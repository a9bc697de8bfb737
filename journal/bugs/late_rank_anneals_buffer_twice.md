# Open: a late rank anneals a buffer on top of rank 0's result

**Found by** an independent test of the PyTorch adapter. It is what [a fix](late_rank_keeps_buffer_annealed_twice.md) has left: one step in lockstep, and the next loop in other modes. The job keeps the right value.

**Why it stays.** Until rank 0's next step is in, nothing tells a change that repeats its write from one that it has yet to make too. See [rank_0s_buffer_comes_a_step_late](rank_0s_buffer_comes_a_step_late.md).

**Test.** The script of this name.
