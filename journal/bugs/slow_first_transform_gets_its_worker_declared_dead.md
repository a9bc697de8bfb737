# A slow first transform got its worker declared dead

It was on the list of known bugs.

**Cause.** Each loop forks anew, and its first step waited while each process imported or loaded what it needs.

**Fix.** Outside lockstep, a first batch that takes over a quarter of a second is awaited between steps, paused, with one batch in each process. Keeping the processes from loop to loop would be quicker, but they would see the script's variables as of the first loop.

**Cost.** One empty step, and a few batches that may be transformed in vain.

**Test.** `test_processes_that_are_slow_to_begin_get_no_worker_declared_dead`.
