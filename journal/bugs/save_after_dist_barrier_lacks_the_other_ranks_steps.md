# A save after a barrier lacks the other ranks' steps

**Found by** an independent test of the habits of DDP. Rank 0's file lacked the slower rank's last batches.

**Cause.** Outside `epochs()`, each rank's model stood where its own batches had ended, and nothing told it of the script's barrier.

**Fix.** After such a loop, a collective or `worker.barrier()` moves the model to the newest version at its next call, copy or `state_dict()`. After one of all ranks it stands still again. Making the loops end together would hang a rank that trains alone. Reading the model only at its first use would still miss a barrier after validation, and would need the job for a lone worker's save.

A wait that Paceline cannot see, such as for a file, still needs `refresh()`. So does a parameter that is read by itself before any of those uses, and a closed worker's model with all its weights in the process: see [some_reads_after_a_barrier_lack_late_steps](some_reads_after_a_barrier_lack_late_steps.md).

**Cost.** One more read of the model. It may also hold steps of a rank that has begun its next loop.

**Test.** `save_after_dist_barrier_lacks_the_other_ranks_steps.py` in tests/bugs, and tests/python/adapter/test_model_overtaken.py.
