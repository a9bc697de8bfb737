# A waiting loop never tried a Delta file again

**Found by** a review of the design.

**Cause.** Only its first survey did.

**Fix.** It watches the files that failed, and also tries again after each commit. See [the design](../failed-reads.md).

**Test.** `test_a_waiting_loop_trains_a_file_that_is_back` in tests/python/test_table_faults.py.
