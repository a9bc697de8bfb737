# `mv` of a running job's folder failed a test now and then

**Found by** CI on an overloaded machine: in `moved_memory_job_is_killed`, `mv` could not remove the old folder, which was not empty.

**Cause**, from the code. Servers put the mark of a founded job back every second, on purpose. That can come while `mv` removes what it has copied.

**Fix.** The script removes what is left, as a user would. Its checks are the same.
