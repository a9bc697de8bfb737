# The work after 0.8.0 that was not released

48875bb3 and f8800d39 mixed fixes with features and speed work, and neither passed CI. Their commits are lost. The last tree was recovered, and is commit **67469cb1**.
Its own journal explains each part. Release 0.9.0 takes only fixes from it.

## Its fixes

| bug | in 0.9.0 |
|---|---|
| A preview counts part of a wave twice, weighs uneven batches wrongly, or is lost by a second read. A long round moves further than its previews | Taken |
| A preview is clipped by the norm of the clock before | Fixed otherwise: steps with `clip_norm` get no preview |
| A repeatable edit overwrites steps, or an assignment | Its log of edits and its test were taken, but not its refusals of ordinary clamps |
| A named edit is taken after a stopped pass | Taken, and now also outside `epochs()` |
| A dropped step or rounding misplaces a schedule | Taken |
| A rank that skips all its batches validates early. A late rank misses an epoch. Ranks wait for each other at different places | Fixed otherwise, by the ledger's barriers. `own_loops=` was left |
| `status` says that a busy job has stopped | [Fixed otherwise](bugs/busy_hosts_look_leaderless.md). That work raised the priority only of a client's handshakes |
| A child hangs after `fork` | [Taken](bugs/fork_hangs_in_the_buffer_pool.md) |
| `table set` destroys the adapter's records | [Taken](bugs/table_set_destroys_the_adapters_records.md) |
| Set-ups of scripts need a quick machine | Its waits for events were taken, and its longer limits and retries were not |
| Weightless steps are missing from snapshots, and age no rows | Not yet taken. Both have open scripts |
| A step that is dropped just before a `break` is reported only at `close()` | [Fixed otherwise](bugs/step_dropped_before_a_break.md), but for own batches outside `epochs()` |
| A slow machine keeps its roles, and a hot shard loses its primary | [Taken](slow-machines.md), and it now works beside busy machines. Its timing of replicas' disks and its benchmarks were left |
| A machine that returns, flaps or is paused stalls the job | [Taken](etcd-relay.md) |
| Workers on full links blame a healthy primary. A quorum is miscounted at a barrier | Both taken: [full links](false-failovers.md#two-more-causes) and [the quorum](bugs/quorum_waits_for_workers_at_a_barrier.md) |
| Adding a member of etcd takes a read as proof of a majority | [Taken](etcd-relay.md#stale-reads) |

## What it recorded and left open

| bug | in 0.9.0 |
|---|---|
| A rank that leaves a loop by `break` validates before the others have ended | Fixed with the barriers |
| A late worker with no rank misses epochs | [Fixed](bugs/late_worker_misses_epochs.md) |
| A Parquet file that is overwritten as it is opened raises `IndexError` | Fixed: it is opened again |
| The others validate without a step that was dropped before a `break` | [Fixed](bugs/step_dropped_before_a_break.md) |
| A spare takes over no member of etcd. A second host that is lost as another returns stops the job | Open |
