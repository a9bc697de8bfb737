# Three crashes made a host disown its good log

Found by an independent test of recovery from lost and old disks. After three kills of the only good member, two stale ones elected a leader, and 40 steps were lost.

**Cause.** Any three exits counted as damage, and the log was then deleted unread.

**Fix.** By [the rule that no member runs from its disk](../hosts.md#no-member-runs-from-its-disk), exits are not counted. The log is read, and its checksums say whether it is damaged.

**Test.** `tests/bugs/01-unproved-record/three_crashes_disown_good_etcd_log.py`, and `Warden.TheHighestRecordIsCarriedOver`.
