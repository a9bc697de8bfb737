# A lone process that inherited `$WORLD_SIZE` weighed too little

**Found by** us, as the price of [declared fleets](../declared-fleets.md). Its steps weighed an eighth outside lockstep.

**Cause.** It makes the same calls as the first of eight workers.

**Fix.** With no `$RANK`, nothing says that it is one of them. So in a job that has never had two trainers, its first push waits for a second, and is refused after `start_timeout`. To ignore the variable would have a late worker of such a fleet weigh eight times too much, and to refuse it at once would break fleets that export only their size.

**Test.** `tests/bugs/40-weighing-and-expiry/lone_process_that_inherits_world_size_weighs_too_little.py`, and `test_a_size_with_no_rank_counts_only_once_the_job_has_had_a_second_worker`.

**Still open:** a process that inherits `$RANK` too, or runs in a job that has had a fleet. The first has all that a rank has, and to make it wait would refuse ranks that a queue starts one after another. The second looks like the last rank to start. See `lone_process_that_inherits_a_rank_weighs_too_little.py` beside that test.
