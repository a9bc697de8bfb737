# A table with a size

Expiry bounds a table by time, so its memory still depends on how many new ids come. A full shard refuses pushes, and the training loop ends.
`max_rows` bounds the table by count. `benchmarks/smaller_tables.py` measures it. Of the options below, only the chosen ones were built.

## Which rows go

Replicas must evict the same rows. But a rebuilt one has its rows in other slots, and each sweeps up expired rows at its own time. So the choice can depend only on what an image holds.

| Option | Verdict |
|---|---|
| A clock hand, or a sample as in Redis | Both go by slots |
| A linked list in the order of use | 8 bytes a row and cache misses on every push, and images would have to keep the order |
| Counts of use | Likely better on a steady long tail. It needs a new field and a rule for fading. `min_count` already keeps out ids that come once |
| Evict a sixteenth whenever the table is full | The moment depends on the number of live rows, which a replica does not know while expired ones await the sweep |
| **Exactly the oldest stamps, as many as are too many** | Chosen, and later done for each of [two kinds of row](#ids-that-come-once) |

The last needs no count of live rows. Expired rows are the coldest, so a replica that still has some erases those first, and all reach a live row
at the same point. Only live rows enter the digest.

A search lines up the coldest sixteenth, by a threshold from a sample. That queue is only a cache: replicas have different ones, and evict alike. It holds as long as rows only
get warmer. Rows of the present clock break that, since a later round of the same clock may write one that ranks lower. So they leave the queue at the end of each round.

Ties were first to be broken by a hash. But a table that is only assigned to has a single clock, and would then often evict the row that it was just given. So the
present round's rows rank above the rest of their clock. After that the highest key goes, since vocabularies tend to put common ids first.

A stamp has 30 bits. A row that stayed for 2²⁹ clocks would seem to come from the future, and replicas' queues could disagree about it. So such a table always
has an expiry, by default the longest. That also gave it stamps, listings and `table set` with almost no new code.

## Ids that come once

Age alone failed a trial from outside: six steps of new ids evicted all 1,000 hot rows, and nothing said so. `min_count` would have kept them out, but it is
off by default, and it discards first pushes.

So a row that a push has made is on trial until it is written again. While more than a set share of the table is on trial, new rows evict only each other. That is a segmented LRU.

| Option | Verdict |
|---|---|
| Always evict rows on trial first | A table that is full of stale rows would never take a new one |
| Let rows on trial age several times as fast | A long burst still takes everything, and the order changes with time, so no queue holds |
| Remember evicted keys, as S3-FIFO and ARC do | A second structure in every image. `min_count=2` is that already |
| **A fixed share** | Chosen |

We chose the share with a plain model in Python: 20,000 rows, 1,000 steps, and the percentage of a step's distinct ids that have a row, over the second half. One seed.

| Load | By age alone | 1/16 | 1/8 | **1/4** | 1/2 |
|---|---|---|---|---|---|
| 1,000 Zipf(1.1) ids a step | 35.8 | 41.8 | 41.8 | 41.8 | 41.8 |
| That, with 20,000 one-off ids in every 50 steps | 31.0 | 40.6 | 40.6 | 40.6 | 40.6 |
| That, with wholly new ids every 100 steps | 32.8 | 25.7 | 27.4 | 29.3 | 31.6 |
| 500 ids from a sliding window of 15,000 | 79.5 | 30.8 | 64.2 | 79.3 | 74.5 |

Our first guess was an eighth, which protects more hot rows but follows a drift badly. The price of a quarter is that a burst can still take hot rows if they fill
over three quarters of the table, and that a model whose ids all change recovers more slowly than by age alone.

On the click log of `smaller_tables.py loss --seed 0`, which meets 4.04 million ids, trials removed most of what a limit cost. The figures by age alone are from the earlier build.

| Held-out loss over that of no limit | By age alone | With trials |
|---|---|---|
| 1 million rows | +0.05% | +0.01% |
| 400,000 rows | +0.24% | +0.02% |
| 400,000 rows and `min_count=2` | +0.19% | +0.19% |

The mark is the sign of the row's stamp, so it takes no memory and no new format. Assigned rows, rows that `min_count` has admitted, and all rows from before a table
had `max_rows` are unmarked. Replicas need equal counts of marked rows, though they hold different expired ones. They have them at the only moment that matters: a live row goes
only once every expired one has. A table that loses `max_rows` loses its marks too. Otherwise a replica that was rebuilt from an image without stamps would differ once the limit came back.

Evictions are counted in the shard's image, so a restart or a rebuild keeps the count. `status`, `table list` and `evicted_rows_total` show it.

## Followers

Expired rows need no notice, since a follower has their stamps. A full shard's evictions were rare, and made a follower copy the whole table. Now they come in every round.

The follower's snapshot has had to preserve each evicted row, so the key is already among its changes. The listing names those that have no row any more, in a section of keys alone.
It does so only if something was evicted between the two versions, so other tables send what they did. A full shard's evictions take the same path.
Increments and series compare files, and needed nothing.

## Mistakes

- **Trimming every table in every round.** A restore to another number of shards leaves some a little over their part. A round of empty steps, or an upload to another table,
  then evicted from them. After empty steps the ledger notes no change, so a follower would not have looked, and a new snapshot would have shared an older version. Reading
  the ledger's rule showed it. The simulator could not, since it keeps its number of shards. A table is now trimmed only by a round that writes to it or alters it.
- **Advice that did not work.** A test declares too large a table, and then trains one of the size that the refusal names. Its pushes were refused just short of that size. A slice's growth was capped
  for each section and not for the table, and the advice left almost no margin. We mended both, and the margin is an eighth.

Admission's counts would have grown for ever too. A generation of them now also ends when it has as many keys as the shard may have rows.

## Speed

An eviction costs 0.5 to 1 µs on a busy machine. In a profile at width 16, erasing and searching were each about a tenth of the whole benchmark, and sorting 4%.
Prefetching a batch's rows, and the index of those that fill their gaps, made no difference that we could see at 2 million rows. At 20 million, a pushed row went from 1,360 to 800 ns,
in one run each under different loads, which proves little.

The search holds up one round: for 0.5 s at 20 million rows on one thread. The scan is shared among threads, and the sort is not. Spreading both over rounds would remove the pause, and was not built.
With trials there are two queues, and one round may search for both. In one run of `Drift/16` with 16-bit rows, on one thread at a load of about 90, a pushed row took 759 ns at a limit of 2 million rows
and 680 ns at 20 million, against 237 ns with neither option. The longest round took 125 ms and 1.3 s.

Tables with neither this nor [16 bits](packed-rows.md) were timed before (3029bf9a) and after, five times in turn: `apply`, `read` and `rebuild` on `CUSTOMER`, `SMALL`, `WIDTH_1` and `TABLES_240`.
All twelve ranges overlapped. The best runs of `apply` differed by -3%, +5%, -17% and -3%. `CUSTOMER/rebuild` looked 15% slower, and in five more turns 8% faster. The machine's load was about 100,
so a change of a few percent would not have shown.

## Padding rows

The adapter pushes a padding row in every step, so it is never the coldest. But if one round brings a shard more rows than it may keep, the highest keys go,
and a padding row that went would read as random. Pinned keys would need a field in every format, for a case in which the table is too small to learn
anyway. So the adapter refuses `max_rows` with any padding but id 0, which is the last to go.

## Edits

Tests from outside found two wrong results of the adapter's edits, and neither can happen now.

**A load into a full table evicted some of its own rows.** No write removes a row, so ids that came after the saved state were reset and stayed, and unchanged rows of that state made room. An edit that brings new ids to a table with `max_rows`
now writes all its rows, so the library's count refuses it unless all fit. The price is that such an edit makes all rows equally young. To load a full table's earlier state without more room, an assignment would have to remove rows.

**A repeatable edit added its change to a row that had been forgotten meanwhile**, so a clamp from 100 to 5 left -95. Such edits are gone, and [constraints](constraints.md) replace them.
