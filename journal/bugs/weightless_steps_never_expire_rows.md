# Weightless steps aged no rows

Found by an independent test of the tables. A table of counters with `expire_after=5` kept all 60 rows of 60 clocks.

**Cause.** The ledger took a step with no weight for one that changes nothing, which was true while only empty steps had none.

**Fix.** From ledger rules 9, a weightless step's clock counts if it pushes to [every table with an expiry](scoring_with_a_counter_expires_the_model.md). Counting every one was a wrong guess: a loop that only scores notes its batches so, and would expire the model's rows.

**Tests.** `tests/bugs/40-weighing-and-expiry/weightless_steps_never_expire_rows.py` and `Ageing.AWeightlessStepCountsOnlyIfItsTableExpires`.
