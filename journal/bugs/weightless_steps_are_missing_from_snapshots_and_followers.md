# Snapshots and followers lacked acknowledged weightless steps

Found by an independent test of the readers. After ten such steps an observer read 10, and a new snapshot and a follower 0.

**Cause.** [The same mistake](weightless_steps_never_expire_rows.md): a round with no weight was not noted as a change, so a new snapshot shared an older one's version.

**Fix.** From ledger rules 9, a round changes the tables if any of its steps touches a shard. Conditions ask the same field.

**Cost.** Snapshots between such steps no longer share a version.

**Tests.** `tests/bugs/39-stale-reads/weightless_steps_are_missing_from_snapshots_and_followers.py` and `tests/ledger/ageing_test.cc`.
