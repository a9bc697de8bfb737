# A new script was weighed as a rank of a fleet that was just killed

Found by an independent test of the fixes. Its steps weighed a quarter. Release 0.8.0 has this too.

**Cause.** The newcomer joined while the killed ranks still counted as live, so it took their first turn, and kept it once they were declared dead.

**Fix.** From rules 10 the ledger notes when each newcomer joined, and each worker's last step. At the last death it decides as it would have at the join, had it known.
The newcomers' steps so far become the first of their own run. Storage is 7, checkpoints are 4 and the protocol is 10, so that no earlier build replays such a log.

**Limits.** Until the killed are declared dead, they count as any silent worker does. And once all have gone, only a name tells a late rank from a new script.
To be told that, `connect` would need the launch's name. `$RANK` cannot stand in, since the ledger soon forgets workers with default names.

**Tests.** `tests/bugs/40-weighing-and-expiry/new_script_is_weighed_in_a_killed_fleet.py`, the `Fleets` tests with `Kill` in their names, and `jobs-9` in `tests/python/test_formats.py`.
