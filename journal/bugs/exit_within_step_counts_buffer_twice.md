# An exit within `step()` saved the buffers of a batch that came again

**Found by** an independent test of the fix of [buffer_misses_or_repeats_a_step](buffer_misses_or_repeats_a_step.md), in 4 of 49 signals at random times.

**Cause.** The batch counted as done from the start of `step()`, though the push comes later.

**Fix.** It goes by whether the step was pushed.

**Test.** The script of this name.
