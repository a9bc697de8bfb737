# A moving window never trained a partition's equal file

**Found by** an independent test of the clients and connectors.

**Cause.** Its twin was sought only in the window, so it passed for a move.

**Fix.** Twins are sought in the whole listing, and a file with none is set aside instead of dropped. See [the design](../what-a-pass-leaves-out.md).

**Test.** `test_equal_files_in_two_partitions_are_both_trained_by_a_moving_window` and the next, in tests/python/test_file_identity.py.
