# A repeated load never replaced a dead loader

**Found by** an independent test of the clients. After the loader was killed, `sparse(values=, timeout=5)` timed out for ever.

**Cause.** The 10 s of patience began anew in each call. They also doubled with each takeover, even for a loader whose process had ended.

**Fix.** The worker remembers since when it has seen each load stand still (`client/loads_seen.h`). Every 10 s it asks whether the loader is connected, and
takes over if not. It does not ask sooner, so a short pause costs a loader no more than before.

**Test.** `tests/python/test_uploads.py`.
