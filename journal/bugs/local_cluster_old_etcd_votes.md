# In a local cluster an old etcd member voted at once

Found by an independent test of recovery from lost and old disks. With one old folder, one member that had been down and one paused, `up` went on from 10 of 50 acknowledged steps.

**Cause.** `up` ran any member that had a log. Only `paceline host` had a rule of proof.

**Fix.** `up` follows [the rule that no member runs from its disk](../hosts.md#no-member-runs-from-its-disk), and reads all three folders, a paused member's too. It costs a change of membership for each start of a member.

**Test.** `tests/bugs/01-unproved-record/local_cluster_old_etcd_votes.py`, and `LostData.*Etcd*`.
