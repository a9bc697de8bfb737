# One old and one empty disk let two stale members vouch

Found by an independent test of recovery from lost and old disks. After a power cut the job went on from 10 of 50 steps, and set the late good disk aside.

**Cause.** Hearing three hosts was taken to prove the longest log, though one of them had none.

**Fix.** By [the rule that no member runs from its disk](../hosts.md#no-member-runs-from-its-disk), a power cut gives etcd a new id, and a record from another id is only a floor. Carrying the highest record over was not enough alone: this script still failed until the coordinator heard every server.

**Test.** `tests/bugs/01-unproved-record/old_and_empty_outvote_good_disk.py`.
