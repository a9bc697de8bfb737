# Micro-batches never got past a slow transform

An independent review of [the loops' timeouts](../waits-that-end.md) found it, before any release.

**Cause.** A timeout at a later part drops the step, whose earlier parts were then made again, and timed out again.

**Fix.** After such a timeout, the loop has all of a step's batches ready before it takes the first. To end the step short would have changed the size of steps in silence.

**Test.** `test_a_step_gets_all_its_parts_though_each_takes_longer_than_the_timeout`.
