# An edit after a loop that only one rank has hung

**Found by** an independent test of an unreleased fix for [epochs_projection_misses_last_steps](epochs_projection_misses_last_steps.md).

**Cause.** `editing()` waited for the others to end as many loops, while they waited for that rank in `dist.barrier()`.

**Fix.** A later loop without a step is not waited for. The wait ends once the job's clocks have stood still for 5 s, or for 2 minutes in an epoch's first loop.

**Cost.** A rank that trains in a loop of its own waits 5 to 10 s before its edit. A rank that stalls for longer is treated like a restarted one: only a projection covers its last steps.

**Test.** The script of this name, and `tests/python/test_torch_edits.py`.

**Since 0.9.0.** It hung again in 0.8.0, which had deleted the script. Now [a loop that only scores takes no place](rank_0s_scoring_loop_deadlocks_epochs.md), and the script is back, with a name for its edit.
