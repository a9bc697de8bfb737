# A rollback applies a pending mode early

**Open.** Found by looking for [the mistake with rates](rollback_applies_a_pending_rate_early.md) elsewhere. A step that first ran in lockstep ran in async after the rollback.

**Cause.** `Ledger::BeginRollback` takes only the last entry of the checkpoint's schedule. No fix has been tried. One would change the ledger's rules.

**Test.** The script of this name.
