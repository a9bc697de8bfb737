# Files and folders named *.download or *.partial were skipped in silence

**Found by** an independent test of the clients and connectors.

**Cause.** A dozen endings counted as hidden, though the manual lists only `.tmp`.

**Fix.** The others are named on standard error and in `status`, for as long as they are there. That includes real downloads: an age would have been a guess.

**Test.** `test_a_name_that_may_be_finished_is_named` in tests/python/test_file_identity.py.
