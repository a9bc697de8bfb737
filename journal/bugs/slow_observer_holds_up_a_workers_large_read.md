# A slow observer holds up a worker's large read

Found by an independent test of the fixes, before their release. It is open.

**Cause.** [An observer gives way](slow_reader_stalls_the_job.md) to a round that waits, but not to a read that is queued. No fix has been tried yet.

**Test.** `tests/bugs/47-waits/slow_observer_holds_up_a_workers_large_read.py`.
