# A move of the folder above a job defeated the rescue

**Found by** an independent test of the operator's tools, before the fix that caused it was released. Root moved `run`, which held the running job `run/job1`, and the steps saved during the copy were lost when the replicas ended.

**Cause.** The [hard links](../moved-jobs.md) lie beside the job's folder, and were deleted with `run`. The rescue then failed to rename them, and never wrote the open files out.

**Fix.** It counts the links as a rescue only if all of them are there after the rename, and otherwise writes the files out, as 0.10.0 did.

**Test.** The script of this name.
