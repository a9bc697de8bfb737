# A kept `local_cluster` in memory took no checkpoints

An independent test of jobs in memory found it. After a power cut there was nothing to restore.

**Cause.** Only `up` started them.

**Fix.** Both do so by one function. A temporary cluster still takes none, since its folder is deleted.

**Test.** `test_a_cluster_in_memory_keeps_checkpoints_in_its_folder`.
