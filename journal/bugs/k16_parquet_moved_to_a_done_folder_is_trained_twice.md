# Parquet that moved to another `key=value` folder was trained twice

**Found by** an independent test of the data sources.

**Cause.** Its hash covers keys that `columns=` leaves out.

**Fix.** It gets an alias without those keys, unless an equal file lies in another partition at that time. Dropping the
keys from the hash would have changed stored hashes, and lost such twins. It costs one remembered path for each file,
and a read of the ends of files of equal size.

**What is left.** Files that 0.8.0 read have no such alias. Without `columns=`, or with the key in the given place
itself, a moved file is still new.

**Test.** `k16_parquet_moved_to_a_done_folder_is_trained_twice.py` in tests/bugs.
