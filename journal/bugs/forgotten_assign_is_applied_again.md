# A repeated `assign` ran twice once its outcome was forgotten

**Found by** a review of [applied_assign_raises_value_error](applied_assign_raises_value_error.md)'s fix. A frozen worker missed its answer while 8,192 other
commands ran. It got `Unavailable`, repeated the call as the manual allows, and erased another worker's step.

**Cause.** Snapshots and other commands that are harmless to repeat pushed the outcomes of overwrites out of the ledger.

**Fix.** Under rules 4 the ledger spares each session's last overwrite, for the latest 2,048 sessions. That also shows that a later command of the session has not
run, so it may still. Beyond that the call raises a plain `Error`, which no loop over `Unavailable` repeats.

**Cost.** The ledger holds up to 2,048 old outcomes in place of newer ones.

**Tests.** The script of this name, and `OldOverwrites.*`.
