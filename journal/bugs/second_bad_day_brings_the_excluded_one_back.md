# A second rollback brought the first bad day back

**Found by** an independent test of backups.

**Cause.** The undone checkpoint stayed the series' newest, and no restore compared it with the exclusions.

**Fix.** A rollback refuses it, and any other restore names the day. The example now avoids all that is excluded. See [the design](../what-a-pass-leaves-out.md).

**Test.** `test_no_rollback_brings_an_excluded_day_back` in tests/python/test_bad_days.py.
