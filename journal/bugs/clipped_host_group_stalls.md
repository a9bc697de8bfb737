# A clip that cuts stalled a host group

**Found by** an independent test of [the fix](../a-factor-for-each-clock.md) that caused it, before its release. Four async workers that shared their host's sums saved 270 steps in 12 s, and not 4,200.

**Cause.** A round took one step of each worker. A host's sum that held two steps of one worker was then never whole, and timed out after a second.

**Fix.** That part of the fix was undone, so [its bug](round_of_two_clocks_is_clipped_as_their_sum.md) is open again.

**Test.** None in the suite, since the code is gone.
