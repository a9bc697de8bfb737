# A laggard trained at a rate before its boundary

Found by an independent test of the core, with 70 changes of rate ahead of one worker in async.

**Cause.** The ledger keeps 64 rates of a table, and dropped the oldest, which was in force.

**Fix.** From rules 10 it keeps that one, so no rate comes early.

**Open.** A laggard that then takes every clock misses the changes that were dropped. Keeping all would let one stuck worker swell the ledger and every view, which `Tables.RatesDoNotPileUpBehindALaggard` forbids. Refusing the command would let it stop a schedule.

**Tests.** The script of this name in `tests/bugs/41-rates`, and `laggard_misses_old_changes_of_rate.py`.
