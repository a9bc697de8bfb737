# A compressed log was taken in mid-line

**Found by** an independent test of the clients. One line was trained as two.

**Cause.** Only plain text was asked whether it ends in a newline.

**Fix.** A compressed file that is under ten seconds old is unpacked once to see.

**Test.** `gzip_member_in_mid_line_splits_it.py` in tests/bugs.
