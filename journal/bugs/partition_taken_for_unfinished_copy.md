# A partition was taken for an unfinished copy

**Found by** an independent test of the passes over files. `event=app.download` was skipped in silence.

**Cause.** Copiers' suffixes were applied to partitions' values.

**Fix.** They no longer are. The three that may well mean a staged folder are named as left out.

**Test.** `partition_taken_for_unfinished_copy.py` in tests/bugs.
