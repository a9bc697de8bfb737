# `close()` hung after a write had timed out

**Found by** an independent test of [the ledger's barriers](../meetings.md), before their release. The worker was no member, after a rollback.

**Cause.** Leaving its seats waited for the write, and a worker that had left no longer looked at its seats.

**Fix.** It moves them at every view, also then.

**Test.** `tests/bugs/37-barriers-and-stops/close_after_timeout_hangs_and_holds_a_barrier.py`.
