# upcoming overwrote the taken ranges in C

**Found by** an independent test of the client. A step trained other items than it used up.

**Cause.** Both calls lent one vector.

**Fix.** Each has its own.

**Test.** `upcoming_overwrites_the_taken_ranges_in_c.py` in tests/bugs.
