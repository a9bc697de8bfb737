# A rotation says nothing of a damaged index

**Found by** an independent test of checkpoints. The operator saw three folders and no warning, though one did not restore.

**Cause.** Only a failure to read the shards was reported. A checkpoint that could not be opened was passed over.

**Fix.** Both failures give the same warning. The folder stays, since without its index nobody knows which job's it is.

**Test.** `rotation_hides_damaged_index.py` in tests/bugs.
