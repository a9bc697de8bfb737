# A new job's first optimizer was refused

Found by an independent test of the fixes. A script trained a model in one job, and then in a new one under the same worker's name. Its first optimizer there was refused as a second.

**Cause:** the tables that had looped were kept by the worker's name alone. [Another fix](third_optimizer_gets_the_firsts_state.md) made more scripts meet that.

**Fix:** they are kept by the job's path too. A new job in the very same folder is still taken for the old one.

**Test:** `new_jobs_first_optimizer_is_refused.py`.
