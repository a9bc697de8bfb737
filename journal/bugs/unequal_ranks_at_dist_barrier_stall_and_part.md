Closed in 0.10.0: see [stateful-sources.md](../stateful-sources.md).

# Unequal ranks at `dist.barrier()` stall, and then part

A lead from an independent test of the clients. In lockstep and outside `epochs()`, ranks with 3 and 4 batches of their own meet in `dist.barrier()`, and each loop takes 10 s. **Open.**

It is not only a stall. If the shorter rank comes half a second late to the next loop, the ranks train that one after the other. The weight was 17.5, where one process has 13. With `epochs()` or `worker.barrier()` there is neither.

**Cause:** the job cannot tell the shorter rank from a slow one, so it waits for `stuck_timeout` and parks it. A parked rank rejoins at its next step, or at a barrier of the job's. A collective is neither.

**Weighed:** the thread that watches collectives could pause a rank that is blocked in one. That ends the stall, but the rank is parked all the same, and the collective opens before it can rejoin. To end every loop at a barrier would hang ranks that run unlike numbers of loops, which they may outside `epochs()`.

**What it needs:** a rank that skips clocks while it waits, and stays live. That is a change of the ledger's rules.

**Test:** `tests/bugs/37-barriers-and-stops/unequal_ranks_at_dist_barrier_stall_and_part.py`.
