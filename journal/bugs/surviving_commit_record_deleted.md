# The one surviving commit record was deleted

Found by an independent test of recovery from lost and old disks. Two machines booted without their disks, the third's replicas lagged, and the job went on from 10 of 50 steps.

**Cause.** Founding a new etcd deleted the survivor's data unread.

**Fix.** By [the rule that no member runs from its disk](../hosts.md#no-member-runs-from-its-disk), the record is read, stored beside the member's files before they go, and given to the new etcd before a coordinator may use it. A host that returns later raises it, before its servers start, unless the job has gone on.

**Test.** `tests/bugs/03-record-deleted/surviving_commit_record_deleted.py`, and `EtcdFiles.*`.
