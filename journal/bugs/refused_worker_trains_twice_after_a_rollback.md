# A refused worker trained twice after a rollback

**Found by** an independent test of rollbacks.

**How it showed.** A nameless worker waited after `PushRefused` while 80 others left, and a checkpoint was taken. After a rollback to it, the worker's loop began again at its first batch.

**Cause.** A worker settles a refused step by leaving, and the ledger took a nameless worker that has left to be gone for good. A rollback likewise dropped the position of any name that had left without a cursor.

**Fix.** The departure says that it is for a refusal, and such a record is kept as a dead worker's is. Calling it a death would have counted healthy workers as dead in `status` and the events. A rollback keeps the position of every name that can come back.

**Cost.** Such workers take a row of the archive.

**Tests.** The script, and `tests/ledger/ended_members_test.cc`.
