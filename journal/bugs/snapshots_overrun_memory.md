# Open snapshots took replicas to twice their memory

**Found by** an independent test of the core. With `memory_mb = 400` and eight followers, one `assign` of 80 MB took every replica to 656 MB or more, and the replay of small steps to 811.

**Causes.** Each pinned version copies the rows that change, and the limit was applied only after the whole round. A replica learned its limit only after it had replayed its log.

**Fix.** A shard keeps the limit, and drops its oldest pins as the copies grow, every 256 keys. The round itself counts too. A replica has the limit from its start.

**Test.** The script of this name, with and without `--restart`.
