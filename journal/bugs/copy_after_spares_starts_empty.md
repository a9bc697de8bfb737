# A copy of a job whose first replicas were all replaced started empty

Found by an independent test of the operator's commands. The cause and the fix are those of [spare_with_only_good_copy_ignored](spare_with_only_good_copy_ignored.md).
Besides, the original's `job.founded` did not count for the copy, and now does. The script of this name shows it.
