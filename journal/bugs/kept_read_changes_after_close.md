# A read's array changed after `close()`

Found by an independent test. An array that had read 211 held 224 later.

**Cause:** two workers that were each other's aggregator had two sockets, and everything went over the one greeted last. A closing worker shuts down those on which it is the aggregator, so its neighbour reused memory that it had lent there.

**Fix:** a worker keeps a channel for each neighbour and role, and answers go only over the one on which it is the aggregator.

**Tests:** `tests/bugs/12-reads-and-pushes/kept_read_changes_after_close.py`.
