# A table that was loaded a little past the disk's limit fills every replica's disk

**Found by** an independent test of the core. Uploads may pass the limit by an eighth. At 106%, pushes to existing rows in rounds as large as the table ended the replicas, again at a restart.

**Causes, and their fixes.** Each showed once the one before was mended.

| cause | fix |
|---|---|
| Past the limit, the log was budgeted as if the disk were larger too | Up to a quarter past it, the real disk counts |
| A backup took a second large round before it had heard that the first was committed, so no snapshot could make room yet | It takes that word from the message first |
| Room was kept for the largest round so far, which two snapshots in a row forgot | It is remembered while it is in the log. Past the limit, room is kept for a round of the tables' size |
| While a large file was being freed, the disk seemed a quarter smaller, and so far too small to budget for | The largest of the last three measurements counts |

**Cost.** A disk that others fill is noticed two seconds later. Past the limit, rounds wait for snapshots sooner.

**Not tried.** A round of the tables' size that is abandoned and made again, on a shard past its limit.

**Test.** The script of this name.
