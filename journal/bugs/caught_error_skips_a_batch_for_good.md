Closed in 0.10.0: see [the low-level worker is told](../low-level-worker-is-told.md).

# An error that is caught in the loop skips its batch for good

**Found by** its authors, who had noted it as a limit. The low-level loop goes on without a push, and a pass counts the items as done.

**Cause.** To go on without a push is how that loop skips a batch.

**Open.** A `continue` and a caught error make the same calls, so both must be skipped, repeated or refused. A repeat of a skip never ends.
A refusal breaks every program that skips or only scores as the manual says, and [was a bug](ordinary_loops_are_refused.md) when the adapter first tried it. A trial of it in this loop failed 13 of the 20 tests of passes. An error that leaves the `for` gives the batch back.

**Test.** `caught_error_skips_a_batch_for_good.py` in tests/bugs.
