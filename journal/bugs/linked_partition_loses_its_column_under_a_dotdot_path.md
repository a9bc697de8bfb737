# A linked partition's column was null if the pass's path had ..

**Found by** an independent test of the clients and connectors.

**Cause.** All links above such a file were resolved.

**Fix.** Only those before the last `..` are. The hash that the resolved path gave is an alias, so that nothing is trained again after the upgrade.

**Test.** `test_a_linked_partition_keeps_its_column_under_a_path_with_dots` in tests/python/test_file_identity.py.
