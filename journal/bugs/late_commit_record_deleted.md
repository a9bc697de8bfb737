# A commit record that returned late was deleted

Found by looking for the mistake of [surviving_commit_record_deleted](surviving_commit_record_deleted.md) elsewhere, and fixed with it. A host that joined
a running etcd deleted its own record unread, even if that etcd had been founded on empty disks. The job then went on from that host's stale replicas.

**Test.** `tests/bugs/03-record-deleted/late_commit_record_deleted.py`.
