# Snapshots and followers

## One version on every shard

Each shard answers a read from one version, but two shards may differ. Validation and serving need one version for all.

A snapshot is a command in a round, so every replica meets it at the same version. From then on a replica copies a row's weights before it first
changes. The frozen images that checkpoints use were no fit: they have no index to read by key, and they copy optimizer state too.
Holds are in the ledger, with a lease that counts only while rounds commit, so they outlive failovers and not their clients.

## Learning what has changed

| Option | Verdict |
|---|---|
| Send the follower each round's delta, as to a backup | It would need optimizer state and a replica's CPU, and bytes grow with rounds, not with distinct rows |
| A version in each row | Every look scans the table, and every stored format changes |
| A log of changed keys on the replicas | More state to bound, and the values still need a snapshot |
| **Ask what an open snapshot has had to copy** | Chosen, and the only one built. Those are exactly the changed rows, and with no follower it costs nothing |

So a follower holds its last snapshot, takes the next, and asks for the rows that the first has copied, as the second shows them. It stores them
in the servers' own `Shard`, whose snapshots give its readers one whole version while the next is written.

- **Pages are ranges of a hash, not of slots.** Replicas order their rows differently, so paging by slot would tie a listing to one replica. By hash,
  a listing is an ordinary read, with its failover and flow control.
- **Expired rows need no tombstones.** Each row brings its stamp, and the follower lets it expire by the same clock.
- **Rows that change during a fetch** were at first sent twice, since the old snapshot goes on copying. Skipping rows with equal values looked right and
  is not: a fetch that fails half way leaves newer values behind, and a row may return to its old one. The new snapshot now notes how many rows
  the old one had copied, and the listing stops there.
- **An idle job stays idle.** Taking a snapshot is a round, so followers would keep each other busy. They first ask, without a round, when a table last changed.

## Measurements

`benchmarks/follower.py`, with 612 million weights and 2.2 million rows pushed a second, on an idle 32-core machine. At first `follow` returned as soon as
its first copy was whole. Two runs then gave a lag of 2.8 and 0.8 s at p99, after first copies of 4.4 and 2.5 s, and a third did not end in
time on a host that had stalled. A copy is as old as it took to make, and the next fetch has all of that time's rows to bring. So `follow` now returns once it has caught up, and three runs gave 0.8 to 1.1 s:
[Serving](figures-up-to-0.9.0.md#followers-and-increments) has them. On a machine with a load of 200, before that change, the lag was 14 s: a follower needs its cores.

A surprise: with a follower the mean acknowledgement fell, from 0.32 s to between 0.12 and 0.27 s. Probably its commands seal rounds sooner than the
workers' pace would. Not measured: a job that runs flat out, real links, and many followers of a large model.

## More followers than versions

A follower holds one version while it takes the next. So sixteen on sixteen versions each waited for a seventeenth, for ever.

| Option | Verdict |
|---|---|
| More versions | Each costs every round a lookup for each row, and the deadlock only moves |
| Share the newest at the limit | No deadlock, but a dozen that look once an hour would hold everyone else to that pace |
| Take the oldest away | Its followers copy everything again |
| **Move resting holds to an older version** | Chosen. What has changed since an older version includes what has changed since theirs |

The ledger moves the holds for which the gap is smallest beside their age, so a slow follower fetches a little more, and a quick one is left alone.
A hold that is fetching never moves, since a listing could turn from changes to whole half way. If twelve versions are all being fetched, followers
share the newest until one is done. So followers that are frozen in a fetch can still delay the rest, for the minute of their lease.

## Listing was quadratic

A page was a range of hash bits that the index does not order by, so each page hashed a whole stripe. Positions are now the bits that choose the
bucket. That order would pile a follower's keys into a few buckets of its own index, so its copy hashes with another salt. `follow` on rows of one float,
one run each on a machine with a load of 80:

| Rows | Server's CPU before | After |
|---|---|---|
| 3 million | 0.4 s | 0.3 s |
| 30 million | 16.3 s | 5.3 s |

What is left above ten times is probably the cache, which holds the smaller table.

## What is left above ten times

*The code that this describes is in commit 9320f38 only. It was never released.*


We looked for a step that is still worse than linear, and found none. `perf` samples of `follow` on rows of one float, as nanoseconds a row, from one run
each on a machine with a load of 90 to 200:

| Where | 3 million rows | 10 million | 30 million | 100 million |
|---|---|---|---|---|
| The server lists a range's keys | 27 | 38 | 60 | 79 |
| All of the server, by its CPU time | 93 | 104 | 142 | 177 |
| All of the follower, by its CPU time | 223 | 236 | 264 | 275 |

Each of the functions that grow makes one random access for each row, already prefetched, and their number a row is fixed. So we take the growth for the caches and the
address translation, though we did not count misses. Regrowing the index is about a fifth of all samples at every size, so sizing it beforehand would lower the time and not the ratio.
A rollback in the same sitting took its server 0.44 s for 3 million rows, and 4.3 s for 30 million.
