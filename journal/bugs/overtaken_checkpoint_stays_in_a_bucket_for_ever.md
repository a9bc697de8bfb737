# An overtaken checkpoint stayed in a bucket for ever

An independent test of backups and promotion found it. A rotation took a slow writer for dead. Its late shard then counted as a damaged checkpoint.

**Cause.** A writer that had lost its claim removed nothing.

**Fix.** It claims the folder again, and removes the shards unless an index is there.

**Test.** `test_a_writer_that_is_overtaken_leaves_nothing`.
