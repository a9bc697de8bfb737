# A worker's death lost the hashes of all its files

**Found by** an independent test of passes over files. After a kill, a Parquet file that was written again with more rows was trained whole, and not set aside.

**Cause.** A worker reported its files' hashes only in a listing, when it ran out of work.

**Fix.** Each is also saved with the first step after it is ready. What is left is a death in the seconds that one file takes to hash.

**Wrong guesses.** If the job asked for missing hashes, every worker that ran out of work would read the files of all that had not. Hashing within the step would hold the fleet.

**Test.** `test_hashes_outlast_a_worker_that_leaves_early` in tests/python/test_file_digests.py.
