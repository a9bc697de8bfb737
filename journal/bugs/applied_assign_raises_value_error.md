# An `assign` that was applied raised `ValueError`

**Found by** an independent test of the core. The worker's answer was lost in a cut, during which the job ran over 8,192 other commands.

**Cause.** The ledger had forgotten the outcome, and the client took that answer for a refusal.

**Fix.** Loads and snapshots, which may safely run twice, are simply sent again. For any other command the call raises `Unavailable`, which says that it may have run.

**Left.** A repeat is then a second command. Keeping each session's last outcome would change the ledger's rules, and was not built.

**Test.** The script of this name.
