# `go-on` resumed an old saved state of a job in memory

Found by an independent test of recovery from lost and old disks. After a power cut, `go-on` went on from 10 of 50 steps.

**Cause.** It founded an empty etcd, and the record was all that told the saved state to be old.

**Fix.** The record is carried over, as in [surviving_commit_record_deleted](surviving_commit_record_deleted.md), and with memory durability `go-on` refuses to go below it.

**Test.** `tests/bugs/03-record-deleted/go_on_resumes_old_memory_state.py`.
