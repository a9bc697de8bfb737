# A rollback applied a pending rate early

Found by an independent test of the core. The same three steps gave other weights after a rollback.

**Cause.** The change kept its clock, and the job goes on at higher ones.

**Fix.** From rules 10, a change that is ahead in the checkpoint stays as far ahead. The adapter's records know a change by its first boundary, so the ledger keeps how far it was postponed.
The simulator's model had the same mistake.

**Test.** `tests/bugs/41-rates/rollback_applies_a_pending_rate_early.py`.
