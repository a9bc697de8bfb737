# A dropped first step undid a buffer that was set before the loop

**Found by** an independent test of the PyTorch adapter.

**How it showed.** The rest of the run trained with the old value.

**Cause and fix.** As in [buffer_misses_or_repeats_a_step](buffer_misses_or_repeats_a_step.md): the change went with that step.

**What is left.** Running statistics from before a script's first loop are still lost with its first step.

**Since 0.8.0.** Refused between loops, and right in an edit. The script is back since 0.9.0, and [a table](../adapter-bugs-state.md) names its test.
