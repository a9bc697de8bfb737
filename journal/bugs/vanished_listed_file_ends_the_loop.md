# One vanished file in a list ended the loop

**Found by** an independent test of the passes over files. The loop raised, and later files were not trained.

**Cause.** Every listing required every path.

**Fix.** Only a first listing in which no path exists is an error.

**Test.** `vanished_listed_file_ends_the_loop.py` in tests/bugs.
