# Who reaches whom, and where primaries go

## The problem

With a majority of everything alive, single faults still stopped the job. They lay between the rules of
[failure detection](failure-detection.md), each of which had been added for one fault.

| Fault | What happened | Why |
|---|---|---|
| The coordinator's host lost the other servers | Nothing was saved until the cut healed | Only etcd tells a holder that it is deposed. It went on answering its workers, so they never looked elsewhere |
| The workers lost the zone with most primaries | No failover, ever | Many silent hosts were taken for an overload |
| A takeover during a cut | 2 to 4 s each | A new term reset each worker's watch, to a patience of 3 s. If the primary's promise came late, the shard went to its cut-off home |
| All workers lost one primary | The first to notice were declared dead | Until a quarter had noticed, the cut looked like their own |
| One link slowed to a hundredth | A fifth of the pace, for ever | A round was judged against earlier rounds, which had slowed too |
| A primary was paused | It never led again | A demotion lasted until a restart |

The common cause: a worker said only "my primary is silent", and the coordinator guessed the rest from how many said so.

## Ask, and do not guess

A worker whose primary falls silent now pings the shard's other replicas, and names in every beat those that have yet to
answer. A primary moves when another replica leaves fewer workers unanswered, and a worker is to blame only when none would.
That replaced the quarter, the majority, the overload guess and two time windows. It also serves one worker's cut link, which
used to cost that worker its place.

| Option for the picture | Verdict |
|---|---|
| In etcd or the ledger | Not built. It would be stale after a cut has healed, and needs a commit just when there is none |
| Every worker pings every replica all the time | Not built. 800 workers would open 100,000 more connections |
| Try the next replica, and see | Not built. One worker that is cut from everything would walk every shard's primary round its slots |
| By machine, inferring one server from its neighbours | Not built. A shard's replicas are on different machines, so it adds nothing to the choice, and a local cluster has one machine. `status` groups by machine |
| **In the workers, restated in each beat** | A new coordinator has it after one beat. A home stays ruled out for as long as some worker still pings it in vain |

The first ping was an empty read, since reads had one already. A story that loses only one worker's pushes then moved the primary
for nothing. It is now an empty push.

A change must be worth its price. It comes once the silence has cost the average worker 200 ms, or has lasted that long for a
worker that others wait for. We first added up the workers that were waited for, and four of them beat the longer price of a full link.

The patience after a change doubled, and was forgiven only after 20 s. With a cut every 5 s, the fifth was never mended. Our first
cure scaled that time with the patience, and failed alike. Now three seconds of commits without a complaint forgive everything.

## A coordinator's workers

A view now says whether etcd has confirmed its sender lately, and how long ago that coordinator heard the worker. A worker calls
every coordinator unless both are recent. The holder does not resign: if etcd is down for all, it is the one that can say so.

For a standby on a cut-off host that wins a takeover, we planned a shorter term and a proof that workers can hear it. Instead a
standby passes beats and views on, as a replica does for its peers. That covers the wrong winner, one-way cuts, and a few workers
that are cut from the holder, which no takeover could help. A standby that most workers call still takes over, so that the
operator's `status` finds it and the detour ends.

The simulator's cuts between zones found one more stall, of 3 s: replicas that could send but not receive, beside a deposed
holder. They heard a coordinator, so they did not call themselves deaf, and their peers vouched for them. A peer's word now counts
only for a replica that has obeyed the present generation.

## Slow servers

We compare busy time, since a queue says little: in a closed loop nearly all of it sits at whichever server is a fifth slower.
A replica is slow once it has been busy for 450 ms more than three times as long as others with the same work. A primary is
compared with the other shards' primaries, and any replica with its own peers at applying rounds. This replaced the rule for a delta that
crawls. Seconds until the primary moved, one run each; the real ones on a machine with a load average of 25 to 85:

| What is compared | Simulator: link at a tenth; a hundredth | Namespaces: link at a tenth; a hundredth |
|---|---|---|
| Getting a round to the backups | 6.3; 8.2 | Not run; never |
| Also the time in which pushes arrive | 3.1; 8.2 | Not run |
| And a long spell counts for a quarter, not a fixed amount | Within 5 | Never; 2 |
| Those two times apart | 6.7; within 5 | Too noisy to tell |
| **Their sum, and the pushes alone** | Within 5 | Never; 4.5, both with the coordinator on the slow host |

The "never" at a tenth had the coordinator on the slow host, whose link then made every other shard's round look slow too. We expected
the pushes alone, which a replica times itself, to show it all the same. They did not. Reads from the slow machine's backups cost as much again for 2 to 5 s more, until each was found by
itself, so they are now presumed slow along with its primary. A shard with a replica away is not judged. We first stopped its clock instead,
and the other primaries then looked slow beside it, in 4 of 6,000 seeds. A slow disk needs no rule: the other two are a majority.

Not solved: the active coordinator stays on a slow link. With it elsewhere, a link at a hundredth left the fleet 95% of its pace from
the fifth second on. With it there, the fleet kept 31%, and the primary went home too soon and had to move again; at a tenth, 81%.
That is one run each. It should yield to a standby when its own machine is the slow one. A server that got a tenth of the time was found
after 7 s, and the fleet then kept 91%.

Also not solved: with one shard, or most primaries on the slow machine, there is no sound primary to compare with. Trying another would
also move primaries whenever all links fill. Pushes under 64 KB take no turn, and are not timed.

## A link that narrows at once

With 32 workers holding turns on a link that narrows a thousandfold, their packets keep its queue full for seconds, and the primary
hears no coordinator or peer. We first let peers vouch for a replica whose turns were all taken, and then gave it its witnesses' grace. Neither
helped, since it really was deaf. Now a replica that stays deaf under a crowd of turns hangs up on them and starts again with a
few. That left 3 false failovers in 10 seeds, each some 40 ms before TCP's next retry. With its deafness excused for 450 ms afterwards,
there were none in 14. This was tried in the simulator only.

## What it costs

On a machine at a load average of 85 to 200, two of six jobs replaced a healthy primary on complaints in their first seconds. A worker
used to give an unknown primary 3 s. We did not run the old build beside it. A shard's first answer now gets 2.5 s, and a complaint is
as old as the last beat that repeats it, since a worker that has stalled may have its answer. Both are guesses at that cause, with stories.

## False failovers on full links

At `bf4d1b1`, 4 of 54,000 seeds replaced a primary in a run with no fault.

| Seeds | Cause | Mend | Price |
|---|---|---|---|
| 3126, 50860 | One connection lost three packets running, and its worker was waited for | On full links one worker's silence must last three times as long, up to 2.5 s in all. The average's price stays | One worker's cut is routed around that much later |
| 34273 | A replica lost two greetings and so stopped beating, then lost two beats. One grace had to cover both | It beats on for the grace | 0.3 s more to find a deaf replica on full links |
| 14337 | Only a primary that was short of memory gave turns to small pushes, so only it was timed | No intake is timed while a worker waits for memory | Until memory has been ample for 3 s, only rounds can show a slow link |

We first stopped the clock of the full primary alone, and its neighbours then looked slow beside it, in 2 of 72,000 seeds.
For the first kind we considered the longer price for all complaints. A busy machine's round trips look like a full link's, so every cut there would have cost 2.5 s.

## A cut worker while the others are parked

A mutant showed that the story of a cut worker with a pass's last items no longer reached its safeguard: one cut link now only moves the primary. Cutting the worker from all three replicas
reached it again, and stalled the real code for good in 6 of 24 timings. A worker counted as cut off only while a live one was well, and the others had run out of items and parked.
Now one that is out of items counts as well too. We could instead have waited on any holder that complains, but that ends only at `stuck_timeout`.

## A coordinator on the slow machine

*The code that this describes is in commit 9320f38 only. It was never released.*


With the coordinator behind a link at a hundredth, the fleet kept 31% of its pace. We took that for the price of its own late messages. It was also
blind: it timed each replica's lag by when the beats arrived, so from behind the slow link every replica looked late, and its own machine's
backups no worse. A replica now times its own lag. A late tick counts as lag too, since a process that gets no core does not know what it has missed.
Sampling the lag at ticks was too noisy: a slow replica was cleared by luck, and got reads again. It is now timed from the directive to the apply.

The finding goes to the replica in its directive and comes back in every beat. So standbys know it, and a successor starts with it.

| When a standby takes over | Verdict |
|---|---|
| The holder writes that it is cut off | Not built. Two slow machines would pass the role back and forth, or a slow standby would not replace a holder that is really cut off |
| Most replicas on the holder's machine are slow | 6 needless takeovers in 9,000 seeds on full links, where the backup that no majority waits for lags by nature |
| That, and the holder has not written for 80 ms | None of those. But a simulated link at a tenth left lockstep 80% of its pace, with every write on time |
| **At once if a shard's home is among the slow, and otherwise once the holder is late** | Chosen |

Every commit also waits for etcd's leader, so the coordinators move that off a slow machine, and send their requests elsewhere.

Three hosts in namespaces at 1 Gbit/s, eight workers, steps of 0.1 s and 400 KB. The pace is from the fifth second to the twentieth, one run each, at a load average of 25.

| The slow host has | Fault | Before | Now | Its primary moved after |
|---|---|---|---|---|
| The coordinator | Link at a hundredth | 31% | 92% | About 2 s |
| That and etcd's leader | Link at a hundredth | 33% | 98% | 2 s |
| The coordinator | Link at a tenth, steps of 1.6 MB | Not run | 84% | 2.5 s |
| The coordinator | Link at a tenth | 80% | 78% | Never |
| The coordinator | Every node runs 10 ms in 100 | Not run | 94% | 3 s |
| Neither | Its replicas run 10 ms in 100 | 78%, moved after 9 s | 89% | 2 s |
| Neither | Syncs take 20 ms, not 2 | Not run | 95% | Never |
| etcd's leader | Syncs take 20 ms, not 2 | Not run | 78% | Never |

The figures before are from a much busier machine. The disks were slowed from the start, by `strace`, beside a third job whose disks were not.

Two rows miss the 85% that we want by more than noise. At a tenth, the link's burst of 256 KB swallows a slice whole: the primary takes pushes in for 6% of the time and
its neighbour for 2%, which no threshold tells from chance. A slow disk shows only in the replicas' sync times, and a rule of its own for those was not built.

## What the search found next

*The code that this describes is in commit 9320f38 only. It was never released.*


| Seed, before the mend | Cause | Mend |
|---|---|---|
| A story of one-way cuts | A detour went through the peer that had last heard the replica, which the replica might not hear. Seals arrived by luck | It goes through every peer that hears it |
| 20044148 | The slices that seven workers sent again filled each new primary's link. It heard no server, stopped beating and was replaced, 20 times in a row | On a full link, a replica that hears only slices beats on |
| 30003200 | A replica's own beats got a grace on full links, and its peers' word for it did not | Both do |
| 30000209, 30001414 | One shard's slices were just large enough to be timed, and the other's were not | Time counts only for as many pushes as the others had. We hoped that this would replace the rule for full memory, but that story then had five failovers |
| 27003762 | A primary was timed while it supplied backups that kept falling behind | Those count as away |
| 28006986 | A worker met a second silent primary as the first was replaced, and was dead before it had asked around | Each new complaint gets that time |
| 27006730 | Memory was raised while a replica was away, and its old limit refused rows for good | It stops counting once a peer's has changed |
| 28010509 | A replica without peers has no round trips, and so got no grace | It always gets it |

## Not solved: full links under BBR

*The code that this describes is in commit 9320f38 only. It was never released.*


`paceline bench sparse --workers 64 --set shards=6 --set key_sets=0 --set table.hashed_keys=false --set hosts.mbit=1000 --set hosts.congestion=bbr --set warmup=8 --seconds 20`,
on four cores, replaces primaries with no fault, and has gaps of 30 s.

| Build | Runs with false failovers |
|---|---|
| Release 0.2.0 | 0 of 3 |
| `842966b` | 1 of 3 |
| `e752f42` | 3 of 3, with 5 to 9 each, most for being slower than others |
| That, with no replica ever called slow | 2 of 2, with 4 and 5, for silence towards backups or workers |

So the comparison of speeds is not the whole cause. The builds were not run in turn, and the cause was not found.

## How many rules there are

*The code that this describes is in commit 9320f38 only. It was never released.*


| | Release 0.2.0 | Now |
|---|---|---|
| Constants in `timing/` | 136 | 114, of which 6 are the fast lane's |
| Constants in all of `protocol/` | 257 | 257 |
| Reasons to change a primary | 8, in six functions | 8, in one |
| Reasons to take over | 7 | 8, with a slow machine |
| Rules for a worker that holds the others | Two, with their own timers | One |
| Guesses at whose fault a cut is | Three | None |
| Ways to take staging memory back | Three | None |

So the rules for workers, cuts and memory are fewer, and those for servers are not. Merging constants changed few values: a standby blames etcd after 0.5 s and not 1, and a
primary may take 2.5 s over a sum and not 2. We looked for detectors that the newer ones had made needless, and each had a case of its own. Only the limit on a sum finds a hung
primary in a job of one shard. Only the takeover from a deserted holder lets an operator who is cut off with the workers see `status`. And only strikes stop a worker that pauses again and again.
