Closed in 0.10.0: see [files-and-tables-are-told.md](../files-and-tables-are-told.md).

# A loop over files waits for its own claim past its timeout

**Open.** Found by an independent test of the fixes. With a timeout of milliseconds, a loop over a `FilePass` blocks for up to 4 s on a healthy job, and its repeats never begin.

**Cause:** a claim that timed out may still land. The next survey waits for it as for another worker's, with no deadline. No fix was tried.

**Test:** `file_loop_waits_for_its_own_claim_past_its_timeout.py`.
