# `close()` told of a dropped step, and only a second call of a rollback

It was on record as a known issue.

**Cause:** the first error ended the call.

**Fix:** `RolledBack` comes first, with the drop as its context.

**Test:** `tests/python/test_rollback_loops.py`.
