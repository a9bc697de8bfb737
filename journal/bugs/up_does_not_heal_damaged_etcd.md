# `up` did not heal a damaged or old etcd folder

Found by an independent test of recovery from lost and old disks. It failed with the end of a Go stack trace, every time.

**Cause.** It ran any member that had a log.

**Fix.** `up` follows [the rule that no member runs from its disk](../hosts.md#no-member-runs-from-its-disk). Damaged files are set aside.

**Test.** `tests/bugs/05-etcd-keeper/up_does_not_heal_damaged_etcd.py`, and `EtcdFiles.WhatFollowsABadSectorIsReadAndTheFilesAreSetAside`.
