# `chmod` made each worker hash a large file within a step

**Found by** a review of the design.

**Cause.** A new stamp was checked where the file was opened, while the others waited.

**Fix.** A survey hashes it, between steps. See [the design](../failed-reads.md).

**Test.** `test_a_large_file_is_hashed_again_outside_the_steps` in tests/python/test_file_faults.py.
