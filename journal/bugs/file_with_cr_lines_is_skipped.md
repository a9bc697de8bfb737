# A file with CR line ends was skipped

**Found by** an independent test of the clients. All of it was taken for the header.

**Cause.** Lines were split at LF only.

**Fix.** It is set aside with the cause. Splitting at CR would change what the items of stored passes stand for.

**Test.** `file_with_cr_lines_is_skipped.py` in tests/bugs.
