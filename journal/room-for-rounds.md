# Room for rounds and for copies

**The problem.** Admission looked only at the size of the tables. A round's sum, a `max_rows` table's passing rows, an eviction's lists and a
reshard's keys were counted nowhere. All replicas run the same round, so they passed `memory_mb` together, and again at each replay.

## Rounds

| Option | Verdict |
|---|---|
| Keep room for a round over all rows | Halves the capacity of every job, for a round that almost none makes |
| Write, read and apply a round in pieces | A new log format, and the primary would still hold the sum |
| Count a `max_rows` table's new rows as growth | Such a table stands at seven eighths of the limit by design, so async bursts would be refused that need only wait |
| **Give each slice a cost, and each round a room** | Chosen. `flow/round_cost.h` has both, and the primary uses the waits and grants that it had for staging |

A row costs what it takes as stored, since it is either new or may be copied for an image. So nothing is looked up. It also costs twice its pushed bytes,
and 64 bytes for the numbering of its key, which takes 56 just after it has doubled. Counting steps adds 96. A client names the cost when it asks for a turn,
since bytes alone cannot tell a narrow table from a dense one, and those differ twelvefold.

Slices' costs add up until the round is full. The primary then folds them into their sum, and counts that instead, so shared rows count once. In lockstep,
a slice that does not fit beside the folded sum comes alone, and is refused only if the keys that the sum lacks do not fit. The first version refused it unseen, and a tester's
four workers that pushed the same rows lost three steps of each clock.

## Copies

Lent images were judged by four times a round's bytes, and not at all before a change of a table. A replica's own snapshot and a peer's image had no limit.
Now each round says which rows and tables it will write or drop. Images that may be lost give way. For the others the round waits, on that replica alone.

| Option for a checkpoint that keeps losing its image | Verdict |
|---|---|
| Forget the old values of rows that were sent | Saves a quarter to a half, and makes a repeated request fail |
| Hold the whole job, as a reshard does | A backup can wait alone, and its shard goes on |
| **The source holds its rounds back** | Chosen. It is the same wait as for a snapshot |

A reshard holds the job instead, since the changes during its copy must fit too.

**Wrong guesses.** With all of that counted, a reshard of narrow rows still peaked at 530 MB of 400. Its lists lie on the heap, the pool's ceiling was set only once a second, and
idle buffers were given back only when the pool grew. Setting it every 10 ms near the limit gave 414 MB. The rest was the set of changed keys, which doubles within one round.
A table's changes cannot be given up alone, since old shards must agree on which tables come whole. So the whole copy is.

The seeded search found one more in 38 cases: three snapshots of narrow rows, beside a large round, took 450 MB. Pins and the rounds that are kept for peers now give way by measured memory too.

## Peaks with `memory_mb = 400`

| Case | 0.10.0 | Now |
|---|---|---|
| Eight workers push all rows of a full shard in one clock | over 400 | 337, and 346 at replay |
| Eight million new narrow ids in one clock, with `max_rows` | 954 | 180 |
| `max_rows` lowered to a tenth | over 400 | 333 |
| An expiry for a shard full of counts | over 400 | 339 |
| The suggested `max_rows`, with `min_count` | 435 | 330 |
| A reshard of narrow rows | 532 | under 400 |
| The lender of a slow rebuild | 407 | 328 |
| `table set` amid a checkpoint | 421 | 295 |

## What it costs

- On a full shard, a round holds about a quarter of the rows at width 250, and a tenth at width 1. A larger lockstep clock loses steps to `PushRefused`.
- The largest `max_rows` of a narrow table with `min_count` falls by about three fifths, and all tables' bounds must fit together.
- A change of a table that takes over a quarter of the memory may wait for a snapshot that is being written, or cost a checkpoint its attempt.
- A rebuild from a full, busy replica can stop the training until the image is sent.
- The pace of a job that is far from its limit was not measured again. Each slice costs one more pass over its headers.

[The ledger](bugs/large_ledger_overruns_memory.md) and [an assignment past `max_rows`](bugs/assign_to_max_rows_table_overruns_memory.md) were counted later.

## Logs of 0.10.0

Evictions and changes of expiry now replay within the memory. A round that is too large cannot. A replica that loads files of an earlier release watches its own size,
and ends with the amount that it needs. On its own release's files it only logs that, since `memory_mb` is often no hard limit.
