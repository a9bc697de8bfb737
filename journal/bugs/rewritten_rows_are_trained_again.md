# Rows that are written again are trained again

**Found by** its authors, who had noted it as a limit. A file is copied under a new name, or Parquet is overwritten. Also, a
line that stays half written for ten seconds is trained as it stands.

**Cause.** The job knows files, and not rows. A copy looks like new data with the same bytes, and half a line like a last one
with no newline.

**Fix.** Only for the copies that log rotation makes, and for text that is renamed and given a new time. The rest is open.

**Test.** `rewritten_rows_are_trained_again.py` in tests/bugs.
