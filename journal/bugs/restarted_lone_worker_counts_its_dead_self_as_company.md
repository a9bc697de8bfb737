# A restarted lone worker counted its dead self as company

**Found by** an independent test of the clients. For 10 s after a quick restart in async, its steps had half their weight. The adapter refused its uncounted batches.

**Cause.** A worker whose process had ended stayed a member for `idle_timeout`, unless somebody waited for it.

**Fix.** It is declared dead after half of `silent_timeout` in any case. Its seats at barriers last as long as before. The cost is that a connection which is reset, and stays away for half a second, now drops its unsaved steps even if nobody waits. Giving it up only once another worker had joined would race with that worker's first steps.

**Test.** `tests/bugs/40-weighing-and-expiry/restarted_lone_worker_counts_its_dead_self_as_company.py`, and the row "killed, unawaited" of `tests/sim/verdict_test.cc`.
