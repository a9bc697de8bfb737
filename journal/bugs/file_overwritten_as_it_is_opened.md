# A Parquet file that was overwritten as it was opened raised IndexError

**Found by** tests/python/test_file_histories.py, once, with seed 3.

**Cause.** `Reader.open` compared stamps only before it read the footer. The new file had fewer rows than the part, and was
cut into pieces before any read could see the change.

**Fix.** The stamp is compared after the footer is read too. A change raises `Changed`, and the file is opened again, which
hashes it. That costs one `stat`.

**Test.** `test_a_file_that_shrinks_as_it_is_opened_is_named` in tests/python/test_file_faults.py.
