# `may_be_older` shared a version while four were free

Found by an independent test of the clients.

**Cause.** The last four were kept from paused workers on purpose. Those have since got versions of their own, so only users' snapshots met the rule.

**Fix.** From ledger rules 9, such a snapshot shares a version only once all 16 are in use.

**Test.** `tests/bugs/49-clients-and-exports/may_be_older_shares_with_versions_free.py`.
