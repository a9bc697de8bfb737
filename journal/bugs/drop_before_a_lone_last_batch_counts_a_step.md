Closed in 0.10.0: see [one step() for each batch](../one-step-for-each-batch.md).

# A drop before a lone last batch counts a step

**Open.** Found by an independent test of the fixes. Lightning accumulates four of nine batches, with `dataloader_iter`. After a dropped group, `global_step` is one too high, so `max_steps` ends the fit before the last batch. 0.8.0 raises `StepDropped`.

**Likely cause:** Lightning has decided to step on the epoch's last batch before the loop hands out a repeat in its place. It is what [a fix](dropped_short_group_shifts_lightnings_steps.md) has left, and no more was tried.

**Test:** `drop_before_a_lone_last_batch_counts_a_step.py`.
