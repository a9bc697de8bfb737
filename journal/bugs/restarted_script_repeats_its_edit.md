# Open: a restarted script makes the edit before its loop again

**Found by** an independent test of the PyTorch adapter.

**Cause.** When the block ends, nothing tells a restart from the next day's run of the same script.

**Tried.** A later launch kept such an edit in its model until its first pass or `epochs()` began, and discarded it if their name was the earlier launch's.
That was undone, since it silently lost data with no fault: see [waiting_load_erases_peers_steps](waiting_load_erases_peers_steps.md).
It also did nothing for batches with no name, or for a script that died before its loop.

**Rejected.** Taking every launch that did not close its worker for a crash would skip the edit of a daily script that never calls `close()`.

**Test.** The script of this name.
