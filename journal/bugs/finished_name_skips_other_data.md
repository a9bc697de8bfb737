# A finished pass's name skips other data

**Found by** its authors, who had noted it as a limit. With as many items and no fingerprint, the loop trains nothing, and
only says so.

**Cause.** The job never sees the data. That request is the same, byte for byte, as a restarted worker's, whose loop must
just end.

**Fix.** None: this is open. Requiring a fingerprint would stop every program that has none.

**Test.** `finished_name_skips_other_data.py` in tests/bugs.
