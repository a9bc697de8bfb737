# Open: a slight decay after `step()` counts once for each rank

**Found by** the author of the fix of [decay_after_step_counts_twice](decay_after_step_counts_twice.md).

**Cause.** The adapter tells a projection from a decay by the norm at which it ends. A decay that moves the norm by no more than rounding, such as 1% in bfloat16, passes for a projection.

**Tried.** That account has the rules that failed: skipping the later edit loses a projection, and refusing it stops both kinds of script.

**Test.** The script of this name.
