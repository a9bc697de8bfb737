# A wrong bit in etcd's database was served

Found by an independent test of recovery from lost and old disks. Every coordinator that asked that member aborted.

**Cause.** The database has no checksums, and a member counted as damaged only if it exited.

**Fix.** By [the rule that no member runs from its disk](../hosts.md#no-member-runs-from-its-disk), no database is opened again. The record is read from the log, whose checksums are checked. A running member whose record does not parse is replaced.

**Test.** `tests/bugs/05-etcd-keeper/damaged_etcd_database_is_served.py`, and `EtcdFiles.ARecordWithAWrongBitIsNotTaken`.
