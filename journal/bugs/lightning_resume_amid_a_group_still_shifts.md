# Lightning's resume amid a group still shifted the groups

**Found by** an independent test of [the first fix](lightning_resume_amid_a_group_shifts_the_groups.md). Under manual optimization, or if the resume's short first step was dropped, a later checkpoint stood for batches that the job lacked.

**Cause.** The first group went by `accumulate_grad_batches`, which is 1 under manual optimization. The drop is [another bug](dropped_short_group_shifts_lightnings_steps.md).

**Fix.** It goes by the loop's `accumulate`, so the groups are those of a run with no resume.

**Test.** The script of this name. It first saved at a fixed batch index, which after repeats is no longer the end of a group. It now saves after Lightning's first step from that index on.
