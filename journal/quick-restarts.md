# Restarts of large replicas, and followers that cost nothing

## The problems

A replica with 8 GB of narrow rows took 142 s to restart. It was silent meanwhile, so after `replace_timeout` a spare began to take its slot,
a rolling restart moved data for nothing, and `up` gave up and called it unreachable. And five idle followers made the log 3.9 times as large.

## Replay

Replay is bound by rows, not by bytes: width 1 replayed at a tenth of the bytes a second of width 64. Most of that time went to filing new keys in the
index, on one thread. A delta of narrow rows also has as few as four sections, which left the other threads idle for the rest.

Sections are now cut into tasks of 8,192 rows. New keys still get their slots in order, so replicas agree, and 16 tasks then file them, each in its own stripes of the index.
Training takes the same path, so a first pass over new keys gains too.

`benchmarks/restart` on 32 quiet cores, with one replica and eight threads, three runs of each in turn:

| rows x width | restart before, s | after | writing them before, s | after |
|---|---|---|---|---|
| 10 million x 1 | 2.4, 2.3, 2.2 | 1.5, 1.6, 1.6 | 2.2, 2.1, 2.1 | 1.5, 1.7, 1.5 |
| 100 million x 1, which is 2.4 GB | 33.1, 27.2, 31.4 | 15.4, 14.4, 15.8 | 32.6, 29.7, 32.1 | 18.9, 18.8, 20.0 |
| 2 million x 64 | 1.9, 2.1, 1.9 | 1.8, 1.8, 1.8 | 3.2, 3.0, 3.5 | 2.6, 3.3, 3.0 |

We did not run 8 GB again. What remains is the length of the log, which may be three times the tables, and a snapshot that loads on one thread.
Both need snapshots that write only the rows that have changed.

## Saying that it loads

| option | verdict |
|---|---|
| A longer `replace_timeout` | It guesses the size of the tables, and delays every real replacement |
| Open the replica's network early, and drop what comes | Clients and peers would take it for present, and wait for answers |
| **A second network that only dials the coordinators** | Chosen. It starts after half a second, so a quick start is as it was |

A slot is kept only while the count of bytes grows, so a disk that hangs loses it. So does a replica that begins a third load, since one that runs out of memory
at 90% would otherwise keep its slot for ever. The excuse outlives that network by 15 s, or the moment between its end and the first beat would start a move.

## Followers

A follower's snapshot is a command, and any command sealed a round at once, with the steps that were ready. Each round logs a whole sum, so a wave was logged in pieces.

A follower's commands now wait for the workers' next round. If none has come for a step and a half, or for a second, they get a round with no steps.
A release is no longer awaited, or a follower would get only every second round. Rounds with no steps alone would have spared the log too, but every round holds up the next, by tens of
milliseconds on 64 shards. The price is that a follower's version can be one round older than before.

With 48 workers and a tower of 1 MB, in one run on a busy machine, a replica wrote 2.6 MB a second in 1.7 rounds with no follower, with 5 and with 20.
