# A loop was refused while `async_save` ran

**Found by** an independent test of the PyTorch adapter. After an `async_save` between two passes, the next loop was refused for a collective that it had not run.

**Cause.** The check went by each group's count of collectives, whichever thread had run them. The same count took a save for the barrier after a rank's own batches.

**Fix.** The adapter counts the collectives of such a save by thread, and a loop leaves out those of threads that are older than it.
A save that begins within a pass's loop is still refused, since ranks would make unequal numbers of them.

**Test.** The script of this name, and `test_loop_ranks.py`.
