Closed in 0.10.0: see [limited-loops.md](../limited-loops.md).

# A counted `break` from a pass counts anew after a restart

A lead from an independent test of the clients. An epoch that leaves its pass after four batches, and dies after two, trains six. **Open.**

**Cause:** the script counts this launch's batches, and the pass goes on where the job is. So it is with [Lightning's limit](lightning_limit_on_a_pass_counts_anew_after_a_restart.md).

**Why no fix is exact:** a loop sees only that it is left. A `break` by a count, by the time or by the loss makes the same calls, and the last two are right to go on. A refusal would come after the extra steps are saved, and would hit those too.

**What it needs:** a limit that the script gives to the loop. A shorter `Pass` is one.

**Test:** `tests/bugs/35-own-batches/counted_break_from_a_pass_counts_anew_after_a_restart.py`.
