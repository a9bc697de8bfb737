# A file behind a link such as `latest` was trained twice

**Found by** an independent test of the data sources.

**Cause.** A file that came during a listing was seen only by the link, with no partition.

**Fix.** If any link changes a partition, the folder is listed twice, and only files that the first listing saw are
kept. That doubles the cost of such a listing.

**Test.** `file_behind_latest_link_is_trained_twice.py` in tests/bugs.
