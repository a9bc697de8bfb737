# A break hung beside a barrier of a new group

**Found by** an independent test of the adapter. All ranks left a loop, rank 0 validated, and the others waited in `dist.barrier(group)` for ever.

**Cause.** After a `break`, the model's next use waits for the others. A rank that is blocked in a collective tells them that it has left its loop, but only the default group was watched.

**Fix.** A collective of any group tells them. A true deadlock with another group than the default is still not refused.

**Test.** `break_hangs_beside_a_barrier_of_a_new_group.py` in tests/bugs.
