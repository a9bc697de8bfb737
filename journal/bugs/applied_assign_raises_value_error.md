# An `assign` that was applied raised `ValueError`

**Found by** an independent test of the core. The worker's answer was lost in a cut, during which the job ran over 8,192 other commands.

**Cause.** The ledger had forgotten the outcome, and the client took that answer for a refusal.

**Fix.** Loads and snapshots, which may safely run twice, are simply sent again. For the others, see [forgotten_assign_is_applied_again](forgotten_assign_is_applied_again.md).

**Test.** The script of this name.
