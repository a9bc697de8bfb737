# Failure detection

## The problem

Every commit needs the coordinator, etcd and a primary of every shard, so any of them can stop the whole job.
A kill must cost under 0.3 s and a pause or a cut under 1 s, yet busy cores must never look like a failure.

## How we measure

In `paceline bench failover`, 32 workers watch their tickets every 4 ms, and we take the longest time with no
acknowledgement. The workers are staggered: in step they would leave a gap of 333 ms after every clock, and a
failover could hide in it. We count acknowledgements rather than versions, since a new coordinator's first
round may hold no steps. Current figures are in [docs/performance.md](figures-up-to-0.9.0.md).

A gap need not cost work. At s = 3 workers compute on for over a second without a commit, and a coordinator's
pause of 0.6 s lost no work at all.

## Who notices what

This is the first design. [Who reaches whom](reach.md) has since replaced its rules for cuts between workers and servers.

| failure | evidence | wait |
|---|---|---|
| A replica is killed | Its connection breaks | none |
| The coordinator is killed | A standby's connection breaks, and the record stops changing | 80 ms |
| A replica is paused or cut off | No heartbeat | 450 ms |
| The coordinator is paused or cut off | The record stops changing | 400 ms |
| A primary is cut from the workers | A quarter of them say so | 500 ms |
| The coordinator is cut from the workers | Most of them keep calling a standby | 350 + 140 + 100 ms |
| A worker is paused | No heartbeat while others wait | 500 ms, more if most are late |

The first five rows and the last met their targets as first written. Three things did not.

## A coordinator cut off from the workers alone

The test stalled for its full 90 s. The coordinator still wrote to etcd, so by the only measure that standbys
had, it was alive. Chaos had dealt this fault three times in one run and passed, because it heals a cut before
it asks for progress.

The coordinator cannot judge this itself: silence from all workers looks the same when they have really died.
But workers that hear nothing already call every coordinator, so a standby can tell the two apart. We began by
having the standby report this, and the holder step aside and name it: two new messages. Before that compiled,
the record had gained a way for a better-placed standby to claim it. So the record now also carries the number
of live workers, and a standby that most of them call just claims it. A generation gets 2 s first, so that
workers who can hear nobody do not keep the record moving.

## A deaf coordinator held on to its workers

When packets *to* the coordinator were dropped, a standby took over within 0.5 s, but the gap was 0.96 to
1.22 s. The old coordinator lost its replicas one by one, and told every worker of each new placement. Those
views showed the workers a live coordinator, so their own timeout began only after the last. Now unasked views
go only to clients heard in the last 300 ms, and a client looks elsewhere after 350 ms instead of 450. The next
run's first eight gaps were 0.62 to 0.82 s (25 workers); in its last two the machine's load average passed 300.

## A paused etcd leader

Gaps were 0.58 to 1.45 s with 25 workers, and twice in ten a standby took over from a healthy coordinator. From
the logs we inferred a round trip through the members: 250 ms on the paused one, as long on each follower that
forwarded to it, and then the paused one again. Requests now get 150 ms, and a handshake half of that, since it
needs no quorum. Both still stretch while etcd is slow. With 200 workers the gaps were then 0.42 to 0.73 s, with
no takeover. We left etcd's 300 ms election timeout alone, for fear of elections on busy cores.

## Healthy workers in an overload

With 800 workers on too few cores, hundreds were declared dead, and their rejoining added to the load. We recorded every gap
between heartbeats. Calm gaps are under 150 ms. At each false death most of the fleet had just had gaps of 300 ms or more,
and the longest was about twice the median. So the fleet shows when silence means little.

| Option | Why not, or why |
|---|---|
| A longer timeout | Every real pause would cost that much more |
| A timeout from each worker's own history | The first burst comes with no history, and a worker that stalls often would earn the right to hold everyone up |
| Forgive when the coordinator's tick is late | Already there. Its tick can be on time while the workers, or its own client threads, are not |
| **Add three times the median worker's lateness** | One measure covers late workers, a late network and a late coordinator, and it is zero when few are silent. Chosen |

A worker's lateness is its longest recent silence, the present one included, beyond 150 ms. It fades over four times its
length. The allowance stops at 4.5 s, because most workers may really be gone: that case now costs 5 s instead of 0.5.
A worker whose connection has closed gets none.

`paceline bench laggards --set trim=true --set seconds=8 --set warmup=2` under `taskset`, one run each:

| | Deaths at 562b755 | Deaths at 02f71a5 |
|---|---|---|
| Lockstep, 8 cores | 0 | 0 |
| Lockstep, 4 cores | 917 | 0 |
| s = 1 with 0.4 s spells, 4 cores | 578 | 0 |

One paused worker among 201 cost the fleet 0.29 to 0.52 s of work in lockstep, against 0.17 to 0.70 s before, and at most
0.03 s at s = 3 (seven pauses each). Such an overload can still cause a false failover, as it did once in the last row.

## The worse runs

The machine was shared, and overload swamps all of this. Run two at a time on one disk, with other work too:

| fault | added, two at a time | added, alone |
|---|---|---|
| Primary paused | 1.84 s | 0.64 s |
| Primary isolated | 0.97 s | 0.70 s |
| Backup killed | 0.82 s, and one failover | 0.06 s |
| Worker paused in lockstep (work lost) | 1.76 s | 0.32 s |

That failover was a false one: with one backup dead and the other slow, the primary "cannot reach its backups".
Overload can cause many more. 192 replicas on one disk, at a load average near 150, had 33 failovers in 30 s with
one primary killed. None broke a promise.

The cause was that each shard was judged alone, against the time of rounds that had succeeded. Under overload
the rounds that would have raised that time were the ones abandoned, and each abandonment blamed one more
primary. Now an abandoned round raises the expected time too, the patience is four times as long while most
shards are behind, and all of a round's stragglers are replaced at once.

## Patience for an overload also slowed a takeover

Probes for missing receipts were made to wait up to eight times as long when many shards are late. Every test passed.
But `paceline bench failover` then showed a killed coordinator adding up to 1.8 s, against 0.18 s before. Just after a
takeover, several primaries answer "later" to a few workers; those waited 2 s to ask again, and held the minimum. An
answer is not a silence, so it no longer stretches the wait. The worst of ten fell to 0.24 s.
