# A new etcd had the first one's identity

Found by an independent test of recovery from lost and old disks. After all disks had been away and were put back in turn, members held different records for good.

**Cause.** Foundings were counted from 1, so Raft took two clusters' logs for one.

**Fix.** Each founding's token is a hash of random tickets: see [the rule that no member runs from its disk](../hosts.md#no-member-runs-from-its-disk). Numbering them by the time was tried first, but a clock can go back.

**Test.** `tests/bugs/04-two-histories/refounded_etcd_reuses_identity.py`, and `Warden.NoFoundingIsLikeAnother`.
