# train and predict skipped an archive's links in silence

**Found by** an independent test of the clients and connectors.

**Cause.** Only regular members are read.

**Fix.** Each link is named. Reading it would change the digest of archives that are trained already.

**Test.** `test_the_links_of_an_archive_are_named` in tests/python/test_train_command.py.
