# An append was set aside though only seen commits were cleaned

**Found by** an independent test of the data sources.

**Cause.** Any version whose predecessor could not be loaded counted as a gap.

**Fix.** If it is the next version, and the cursor's spans prove that all old files remain, it is an append. A new file
whose time lies within a span still makes a gap.

**Test.** `cleaning_seen_commits_sets_append_aside.py` in tests/bugs.
