# Refused steps expire the rows of a table that does not fill the shard

**Found by** checking old-A12. **Open.**

**How it shows.** A table with `expire_after=10000` fills a shard. After 20 refused steps, one with `expire_after=10` has lost a row that every step pushed to.

**Cause.** All tables age by one clock, and [refused steps advance it](../capacity.md#a-full-shard-must-age).

| Considered | Why not |
|---|---|
| Refused steps age nothing | The shard stays full, and loops that rely on getting past it stop |
| They age by at most the shortest `expire_after` | The same, whenever the table with the longer one is what fills the shard |
| Each shard ages only its largest table | A table's bytes differ between replicas, which would then disagree |
| The primary names the tables to age, through the worker's departure, and the others' rows are renewed | It should work, but changes three messages and what followers see. Not built |

**Test.** The script of this name.
