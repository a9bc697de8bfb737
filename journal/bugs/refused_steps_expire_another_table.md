# Refused steps expired the rows of a table that did not fill the shard

**Found by** checking old-A12.

**How it showed.** A table with `expire_after=10000` filled a shard. After 20 refused steps, one with `expire_after=10` had lost a row that every step pushed to.
A table could also lose all its own rows: those of a short burst expired within a few refusals of each other, and the memory came back only at the pace of the sweep.

**Cause.** All tables age by one clock, and [refused steps advanced it](../capacity.md#a-full-shard-must-age).

**Fix.** From rules 5 they leave the clock alone. The primary names its largest sparse table, if that expires and the step has new rows for it, and the worker's departure
brings the name to the ledger. For each step that the fleet loses, the shards free one more clock of that table's rows, at once and the oldest first.
The latest clock's rows never go, and those that stay are no older for it. Earlier rounds replay as they ran.

| Considered | Why not |
|---|---|
| Refused steps age nothing | The shard stays full, and loops that rely on getting past it stop |
| They age every table in which they ask for room | A table of users with a short expiry asks too, and is emptied long before the large one has lost a row |
| Each replica ages its own largest table | A table's bytes differ between replicas, which would then disagree |
| The clock moves, and the other tables' rows are renewed | Those then outlive their expiry, for ever if the shard stays nearly full |
| A clock for each table | Rows would stay older after the operator had added memory, and then expire all at once |

**Cost.** A shard stays full if its largest sparse table has no expiry, gets no new rows, or holds only rows of the latest clock, as just after a load or a new `expire_after`.
Ageing would have emptied a table there. An eviction reads every row's stamp, and followers then fetch that table whole.

**Tests.** The script of this name, `RefusedSteps.*`, `ExpiringCapacity.*` and `Expiry.AnEvictionIsAlikeOnEveryReplicaAndLeavesPinnedVersionsWhole`.
The simulator's oracle checks each evicted row's age by its own count. A second reader found it looser than the one that it replaced in two ways: it forgot at which clock a refusal had come,
and no longer checked that the clock of all tables stands still. It does both again, and `FullShard.*` reaches it, with three mutants.
