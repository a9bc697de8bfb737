Closed in 0.10.0: see [one step() for each batch](../one-step-for-each-batch.md).

# A restarted rank's uncounted steps are muted

**Found by** its authors, who had noted it as a limit. Each of its batches weighed 1/257 of a clock, and not a half.

**Cause.** One script [may have loops of both kinds](progress_bar_on_rank_0_mutes_its_data.md). A restart trains its first loop beside the others' second, and an uncounted step weighs as one example.

**Open.** To refuse every mix would stop sound scripts.

**Test.** `tests/bugs/40-weighing-and-expiry/restarted_ranks_uncounted_steps_are_muted.py`.
