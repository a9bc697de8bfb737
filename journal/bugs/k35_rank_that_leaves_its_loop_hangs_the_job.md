# A rank that left its loop hung the job

**Found by** a review of the known limits. It waited in `dist.barrier()`, and the other waited for the end of its loop.

**Cause.** A `break` announced nothing, and the job could not see a collective.

**Fix.** A thread watches for the script to block in a collective of all ranks. It then announces a loop that was left, and shows the collective as a seat. If two ranks still wait for each other, the meeting raises. See [the design](../meetings.md).

**Wrong guess.** To announce as the loop is closed: an error closes it too, and the others would validate without the rest of its batches.

**Also.** A rank that left its loop validated before the others' last steps. The model's next use now waits for them. If the rank's own last batch was dropped, that use raises `StepDropped` first, and the others go on waiting. A pass hands such a batch out again, so it is left out only if all ranks leave the pass.

**Not seen.** A wait in a file lock, a collective of a smaller group, or a GPU's queue.

**Test.** `tests/bugs/37-barriers-and-stops/k35_rank_that_leaves_its_loop_hangs_the_job.py`, and `tests/python/adapter/test_state_meetings.py`.
