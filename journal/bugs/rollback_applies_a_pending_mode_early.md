# A rollback applies a pending mode early

**Fixed in 0.10.0:** see [pending-changes](../pending-changes.md).

**Open.** Found by looking for [the mistake with rates](rollback_applies_a_pending_rate_early.md) elsewhere. A step that first ran in lockstep ran in async after the rollback.

**Cause.** `Ledger::BeginRollback` takes only the last entry of the checkpoint's schedule.

**What it needs.** No fix has been tried. Each replay of a logged rollback computes the schedule anew, and the steps after it name their bound, so a fix needs new rules.
The rollback would set the mode that is in force at the checkpoint's next clock, and add each later entry as far ahead as it was, as `PostponePendingRates` does.

**Test.** The script of this name.
