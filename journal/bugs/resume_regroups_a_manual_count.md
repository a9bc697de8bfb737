Closed in 0.10.0: see [one step() for each batch](../one-step-for-each-batch.md).

# A resume regroups a manual count

**Open.** Found by an independent test of the fixes. A script with manual optimization steps on every fourth batch by its own count, and resumes after five of 13. The job steps after 3, 7 and 8 batches, where the script and 0.8.0 step after 4 and 8.

**Cause:** [a resumed group is finished first](lightning_resume_amid_a_group_still_shifts.md), as `batch_idx` would have it.

**Why that fix stays:** without it, a script that goes by `batch_idx` loses batches in silence. Here each batch is trained once.

**Test:** `resume_regroups_a_manual_count.py`.
