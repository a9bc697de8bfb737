# An independent check

The simulator and `paceline check` were written with knowledge of the servers, so they can share a
wrong assumption with them. `tests/audit` was written from the manual and the public headers alone.
It uses the installed C++ library, the installed Python package and the command line.

## The marks

The built-in marks fetch only the rows that a read is owed. Here the aim was that each read shows
the exact set of steps that each shard holds, without knowing which key lives where.

Each of eight worker names owns two columns in *every* row of four tables: sparse and dense,
each additive and under SGD. A step adds 1 and a random token to them. A row lives on one shard, so it is a
picture of one version there, and 24 rows miss one of three shards about twice in 10,000 tables. A
step also adds 1 to 24 cells of its own. The last read of those gives each step's fate, and then
every row ever read must be the sum of a prefix of each name's saved steps.

Three more tables show what the sums cannot. Under SGD, a step's own cells hold the learning rate that it
met. In a table with expiry, they show when it is forgotten. Under Adam every row gets the same gradients,
so the rows stay equal to the bit only if every shard keeps its optimizer's state.

Plain counters would pass 256, which bf16 cannot read back exactly. So a row is spread over 64 parts
that the client adds up, and with bf16 the tokens run from -5 to 5 instead of -1,000 to 1,000. There
a swap of one step for another passes one time in 11; the counts and the cells are as exact as ever.

## The promises, and how each was judged

Rules are functions in `judge.py`, and episodes are methods in `faults.py`.

| promise | judged by |
|---|---|
| P1: saved is applied exactly once, and survives a replica | `tickets_tell_the_truth`, `steps_apply_once_and_whole`, `reads_hold_only_saved_steps` |
| P2: a read holds all up to c - s - 1 and its own steps; cached and prefetched too | `reads_keep_the_bound`, `reads_hold_own_steps` |
| A read holds all below its `min_clock`, and at least its `version` | `reads_reach_their_min_clock`; against the checkpoints' versions |
| Each shard answers from one version of one history | `shards_share_one_history` |
| A lockstep round is one whole clock | `lockstep_commits_whole_clocks` |
| P3: nobody begins more than s ahead; a dead worker's step is whole or absent | `the_gate_holds`, and the rules of P1 |
| At most `window` steps are pending | `the_window_holds` |
| P4: one boundary, which nobody had begun; reads report their mode | `modes_change_at_their_boundary`, `boundaries_lie_ahead`, `reads_report_their_mode`, with a switch every second or so |
| `lr` takes effect at such a boundary, on every shard | `rates_change_at_their_boundary`, as often |
| Optimizer state survives with the weights; replicas compute the same bits | `optimizers_keep_their_state` |
| Rows expire after `expire_after` clocks, on all shards at once, also in checkpoints | `rows_expire_on_time`; in async also `rows_age_behind_a_still_front` |
| A stop is refused only under an earlier one, after which others have trained | `only_late_stops_are_refused` |
| `status` reports a committed minimum, and counts each example once | `status_tells_the_truth` |
| The first step waits for `min_workers` | `the_first_step_waits_for_min_workers` |
| P5: nothing is acknowledged without a shard's or etcd's majority | `stalls_acknowledge_nothing` |
| P5: waits end at their timeout, name the shard, and can be repeated | `waits_end_and_name_the_shard`. It allows 5 s of overrun, and 2 s to notice the loss |
| P5: the job resumes by itself; a minority or a paused worker stops nobody | After each episode, and during `kill` and `worker_pause`, every worker must save a new step within 90 s. On several machines, `the_job_resumes_by_itself` allows 10 s |
| P6; an orderly stop loses nothing in memory | `kill_everything` and `down`, and real power cuts on several machines, under the rules of P1 |
| A spare takes the seat of a replica that stays away | A machine is destroyed, and the job must go on through later faults |
| P7: an old, empty or damaged disk neither votes nor answers | `old_disk`, `empty_disk`, `damaged_disk`; `forgetful_majority` leaves only a lagging and a forgetful replica running |
| A job in memory never goes on from older data | It ends with every process killed, `up`, and an observer's read |
| Observers and checkpoints hold all that was acknowledged before | `observers_hold_all_acknowledged` |
| A checkpoint, and its export, is one version | `checkpoints_are_one_version`, with one every 4 s |
| A restore onto other shards keeps weights, cursors, clock and pass | `restores_go_on` |
| A pass trains each item once; so do batches with a cursor | `items_are_trained_once` |
| A cursor is that of the name's last saved step | `cursors_are_the_last_saved` |
| A rolling restart drops no step | `rolling_restarts_drop_nothing` |
| Every promise holds with TLS, host groups and bf16 | The same run in each, and in mixes such as `hosts+bf16` |
| A refused push applies nothing and leaves the step open; `push` copies | One push in 50 first comes with a NaN, and arrays are overwritten after each |
| A second `connect` replaces the first, which is told | `worker_replace` |
| A snapshot, a follower's model and a checkpoint are one version, which never changes | `a_version_never_changes`. They hold what was acknowledged before, a follower's as of its `staleness` |
| A preview is seen by no other read, nor in lockstep, and `read.previewed` marks it | Every read without the mark meets every rule, also a plain or cached one just after a preview. `previews_come_only_when_asked_for` |
| P2 and `min_clock` hold for a previewed tower and its rows | `previews_hold_what_is_owed` |
| A preview adds only steps that were pushed, once each, and none that its reader knows to be dropped | `previews_hold_only_pushed_steps_once_each`. These previews are rounded, so their runs use the small tokens |
| Clipping scales a round by one factor on every shard, in lockstep by that of `clip_grad_norm_` | `rates_change_at_their_boundary` in a `clipped` run, where the judge works out each lockstep clock's norm |
| Shampoo's state and the moving average survive failovers, rebuilds and a restore onto other shards | `optimizers_keep_their_state`: six blocks and 24 averaged rows get equal gradients |
| Admission counts steps, alike on every shard and through host groups | `keys_are_admitted_at_their_count`: the steps of a clock share 24 keys |
| A base and its increments equal the full export | `increments_give_the_full_export`, for each checkpoint |
| A parked or passed-over worker loses no saved step, and stops nobody | Workers rest, in `paused()` or not, and hang. The rules of P1, P3 and progress |
| A full link slows the job and stops nothing | Steps of 4.7 MB over capped links, under the same rule of progress, which now covers readers too |
| A rollback keeps just the checkpoint's steps and passes; a dropped table stays gone; PyTorch trains each item once | `rollbacks.py`, whose judge caught seven forgeries made by hand |
| `up` restarts nodes and rebuilds etcd; moves; workers' credentials suffice | Every episode ends with `up` and all nodes `ok`; `empty_etcd`; `move`; clients have only those |

`--doctor` forges a clean record in over 40 ways, at least one for each rule, and requires that rule to
fail. The forged stale reads are short by exactly one step, in one row of one table.

Tried once by hand, and true: an unseen drop is logged and raised at `close`; in async a cached row
serves for 3 clocks; `steps()` can go on after a timeout; `mode`, `evict` and `checkpoint` name a
shard without a majority; `restart --rolling` refuses to cost one.

## What it found

Seeds 1 to 6 and some focused runs judged over 200,000 saved steps and 300,000 reads, on a machine
at a load average of 60 to 200. No rule about values, clocks, modes, items or checkpoints was broken.
These were:

| what happened | seen | cause, as far as it shows from outside |
|---|---|---|
| After `up` rebuilt etcd from one surviving member, two coordinators took over from each other every 200 ms for good, and the job stopped | Seed 3 once, seed 6 twice | The members had diverged: at about one raft index the survivor was at revision 3,721 and the two newcomers at 4,497 |
| `checkpoint --json` printed a warning before its JSON | Eight times, when a fault restarted the copy | The log went to standard output |
| A spare that had held a seat stayed `unreachable` | Seeds 2 and 4, and two of three focused runs | It took a move, an emptied etcd and a broken connection. Three focused runs did not show it once the ledger kept the seats too |
| A paused Python worker ended just after it was resumed, with nothing on standard error | Once, in seed 2 with TLS | Unknown: the exit code was not yet recorded. Forty repeats of that episode did not show it |

The first is fixed by starting etcd from nothing instead, and the second by logging to standard error. The
fourth remains unexplained.

After the last fix, at `33526db`, seed 7 ran for four minutes in each of the five configurations: 432 episodes,
129,000 saved steps, 175,000 reads and no violation.

The driver was too weak for the first. A diverged etcd does no visible harm until two coordinators ask
different members: three runs of 14 rebuilds each passed, and so did a run whose members turned out
to differ. It now asks each member for its revision after every episode.

Two things that the manual leaves open. P5 says that every wait names the shard, but the job needs a
moment to notice the loss. And in a pass, a step that the loop goes past without pushing uses up its items.

## Several machines

The judge compares times, and must know when a majority was gone.

| option | why, or why not |
|---|---|
| Trust the machines' clocks, with a stated skew | Ours agree within tens of milliseconds, and a step takes about 30. A gate that opened a step early would pass |
| Compare times within each machine only | Half of the pairs of workers, and every operator's command, would go unjudged |
| Have the injector list its faults | Its times are those of its requests, which took up to 6 s, and it must know who holds each seat |
| **A witness on each machine**, which asks the others the time | Chosen. The quickest echoes align the clocks to 2.2 ms, and their absence shows each outage |

A record whose clocks were then moved by two hours, with a drift of 100 parts in a million, got the same
verdict. The judge also caught all 34 forgeries of it. At first a shard counted as having a majority whenever
two replicas were in touch, which missed two that were cut off together.

Two runs used nine virtual machines in three zones: six for servers, two for clients and one for the operator.
The five configurations ran side by side for eight to nine minutes.
Modes and rates changed about every second, and a worker was harmed every few seconds.

| | in each run |
|---|---|
| Every configuration | Power cuts of a machine and a zone; a zone killed, paused, and cut off in each direction; all zones apart; two shards' majorities cut off; all servers paused, and stopped in order; old and empty disks; a machine destroyed and replaced by an empty one |
| All but `memory`, which had to stay stopped | Three power cuts of all nine machines, one with slow disks; one of the servers while they recovered; one after which only a lagging zone and one other came back; power cuts of two shards' majorities, and of a zone while another lost packets |

They judged 415,000 saved steps and 538,000 reads. No promise was broken. Three rules raised alarms. Two
were the judge's mistakes, and were corrected on the same records. The third found a stall:

| alarm | cause |
|---|---|
| A timeout of 1 s came a hair early | Aligning the clocks had shortened it. The rule now allows the skew |
| Rows expired one clock early, in one checkpoint | A Python worker in a pass left no record of the next clock. Its loop pushes empty steps unseen, so the rule now allows for those, in such workers alone |
| Workers saved nothing for 10 to 11 s | A restarted worker went through dozens of finished passes, at about 30 ms each and more on slow disks. It held the clock meanwhile. The coordinator now answers for a finished pass without a round, and the rule is unchanged |

The rule on rates first required one of the rates that were set. A round with steps from both sides of a
boundary uses their mean, which the manual now says.

## The repeat at `62484b5`

Someone who had not read the servers' code repeated the audit after these fixes, with the rules unchanged.
**It had no real power cuts.** Nine machines could not be had, so nine network namespaces on one machine stood in.
Their processes were killed, paused and cut off, and given old and empty disks. No unsynced write was lost, no
disk was slowed, and no machine was destroyed. The power cuts above were of earlier commits.

Each run had all five configurations side by side. Those in namespaces took under two minutes each.

| run | saved steps | reads | verdict |
|---|---|---|---|
| `tests/audit/run --seed 11 --seconds 90`: 178 episodes | 49,055 | 66,584 | No violation |
| Namespaces, first list of faults | 65,947 | 82,186 | No violation |
| Namespaces, second list | 75,708 | 93,375 | **`bf16` failed**, with 14,780 violations. The other four had none |
| The second list, once more after its kill was corrected | 67,080 | 85,653 | No violation |

The failure came from the script that injected the faults. To kill everything, it listed the processes and then
killed those. A worker that was started in between survived, and later took its name back from its successor.
The successor's driver gave up, and left four workers stepping through the final read, which the judge takes
for the job's last state.

All 1,103 steps that were "saved, but are not" were those workers', acknowledged after the command for the final
read had begun. With their late steps counted as applied, every read of a worker or observer keeps the rules.
What still fails then depends on the final read or the last status, except for one cursor: the displaced worker got
the one from its own join, and was told `Replaced` before it began a step. So that record shows no lost step,
but it is no pass. The kill now repeats until no process is left; the faults and their timing are the same.

`the_job_resumes_by_itself` held in all three runs in namespaces. The stall that it found has not been tried again
on slow disks.

## The second audit

Someone who wrote none of the product extended the rig to the new features, and ran it on seven virtual machines: four under
`paceline host`, two for clients and one for the operator. Two or three jobs ran side by side, and after the first run they shared
links of 400 Mbit/s. A worker was harmed about every 5 s. In lists A and B each job's active coordinator was also killed, paused or
stopped about every 12 s.

| list | faults |
|---|---|
| A | Four power cuts of all servers, three with etcd frozen just before. After those, one machine stayed away while another came back whole or empty, or two came back old. A power cut of clients, a paused server, a split into halves, a one-way partition, and two single cut links |
| B | Two power cuts of all servers, one with a slow disk and one with clients. An old disk, an empty disk, 5% loss, a paused client machine, one cut off, a server cut from all workers, and a cut link between servers |
| C | Each server in turn cut from all workers for 15 s |

What it found:

| what happened | outcome |
|---|---|
| Steps were acknowledged up to 41 ms after etcd had lost its majority, since a round that every replica had logged did not wait for it. The manual had gained an exception to P7 for that | The rule was kept, and that path was removed |
| A follower's `wait` did not name the shard that had no majority | Fixed |
| A server that led two of three shards was cut from all workers, and nothing was saved for 16 s, until the cut healed. The complaints passed for an overload | Fixed in `1a4e8e7`. Only a look at the gaps between saved steps showed it: the judge excused every client that was cut from a server, and no longer does |
| For half a second after the coordinator was killed in a shard's outage, waits named the coordinator and not the shard | [Fixed](bugs/calls_outlast_their_timeouts.md) |
| In lockstep, a machine was cut off after its four workers had pushed, and one of them was evicted. The other three were silent for 8 s without being declared dead, and the rest waited until the cut healed | **Open**, and among the manual's limits. Seen once, at `1a4e8e7`. Probably their broken group holds their steps while they count as ready, so that nobody is thought to wait for them |
| Clients get nowhere for 10 to 12 s when a shard comes back with two old disks | The job must stay stopped for the 5 s until the third returns, which witnesses cannot see. The rule is unchanged, and these alarms were judged by hand |
| A follower's `wait`, repeated with a timeout of 1 s, failed for 10 to 15 s on full links | Each repeat asks for a later version. The check was replaced: a follower's freshness must now advance, within the same 10 s |
| In the first run, steps seemed to be acknowledged in an outage | The rig's mistake: after a power cut the witnesses took up to 3 s longer to start than the replicas. Nodes now start after them |
| In the first run, three workers saved nothing for 10.5 s | The judge's mistake: it missed a split in which the only coordinator that reached two shards had no etcd. Corrected on the same record |

After the last fix, at `c4631d5`, each list ran once with three jobs: one of large steps with previews, one of `rollbacks.py`, and a
third that was `hosts+bf16+tls` in list A and `disk` otherwise. No rule about values, clocks, modes, items or versions was broken.

| run | saved steps | reads | verdict |
|---|---|---|---|
| List A | 7,133 | 12,606 | 19 alarms of progress, all for the two old disks. Every client went on within 6.7 s of the third's return |
| List B | 6,327 | 11,273 | No alarm, but see below |
| List C | 3,595 | 7,025 | No alarm |
| `tests/audit/run --seed 4 --seconds 80`: 184 episodes | 51,148 | 74,896 | No alarm |

**Open:** in list B the PyTorch job saved nothing for 16 s, the whole time that one server was cut from its workers. A rollback, three
dropped tables and two changes of coordinator fell in that time. The cut-off primary was replaced after 6 s, led again under a new
coordinator, and was replaced once more. `rollbacks.py` prints the longest such gap, and has no limit for it.

## The third audit: the fast lane

Someone who had not written it read the fast lane for faults, extended the simulator and this rig to it, and ran both on one machine.

| what was wrong | how it showed | now |
|---|---|---|
| A read whose tower fell back on the commit reported that version, though its hot rows came from an older preview | Reading | It reports the older. No test provokes it |
| `editing()` inside a step wrote previewed parameters to the job | Reading | It reads the saved ones first |
| A hint with a count of repeats in a wrong shape ended the primary | Reading, then a story | That wave has no preview |
| Previews queued without limit behind a slow apply lane, and each hint cost a scan of all the others | Reading | One at a time, and one scan a commit. Not measured |
| After a lost hint the primary waited out its patience, even once that step had committed | A story, at 0.60 of the pace | 0.88 |
| A worker that was cut from a primary was declared dead for the 0.7 s that it waited for a preview | A seed | That wait counts as a read |
| Rows outlived `expire_after` by a clock | `rows_expire_on_time`, in both of the first two runs of `large+previews` | See below |

The ledger took a clock for idle, for good, if a step of a later clock was saved before any of its own. That needs a worker that
skips the clock and overtakes all who did not, which steps that are held back for a wave make common. The simulator's model had the
same rule, so only the manual's wording could tell. Counting every clock that is passed would expire rows early, which loses data.
So the ledger remembers which of the last 64 clocks were passed, and counts one when its first step comes. The rule is unchanged.

**The simulator** had 36 previews in 600 seeds, and checked a lower bound on one tower. Its random workers seldom all read, under a
bound, at one pace. Now about a quarter of the plans are drawn for waves, and 4,000 seeds read 16,700 previews: 3,900 at s = 1, 7,500 in host
groups and 1,200 over several waves. The oracle searches for the set of unsaved steps that explains each shard's part, exactly.
Two stories' limits were first guessed, and failed. One showed the lost hint above. The other left out the 50 ms that a slow shard always
gets, and went from 0.75 to 0.7, which its mutant still fails. The primary's deadline for hints has no mutant: without it that story
ran faster (0.60 against 0.54), since the commit ends the wait anyway.

What a preview does not equal in its commit: it counts no steps towards admission, so a new row shows a wave later. And it is clipped by the
last committed clock's norm, so the very wave that brings a spike is previewed unclipped.

| run | configurations | saved steps | reads | verdict |
|---|---|---|---|---|
| Seed 21, at `eacb223` | `clipped`, `hosts+previews`, `large+previews` | 10,155 | 17,751 | **Rows expired late** |
| Seed 22, on `7a76374` | `clipped`, and previews with `memory`, `large` and `tls+hosts+bf16` | 25,983 | 43,814 | **Rows expired late, and a worker exited** |
| Seed 22, with the ledger mended | `clipped`, `large+previews` | 17,865 | 28,274 | No violation |
| Seed 23, at `a4adb8d`: 175 episodes | Those of the second run, and `disk` | 42,081 | 67,748 | No violation. In 4,088 reads the tower was ahead of the commit |
| Seed 24, at `5b27336`: 45 episodes | `clipped`, and previews with `large` and `tls+hosts+bf16` | 11,366 | 18,413 | No violation |

One Python worker of the second run ended with SIGHUP while it was paused. Neither the product nor the rig sends that. The shell that had
started the run in the background exited in the same second, so later runs stayed in the foreground. That cause is likely, and not proven.
It may also be the unexplained exit of the first audit.

### Two changes to the rig

Both were made after alarms in the second audit, and had been checked by nobody else. Those records are gone, so this judges the rules alone.

**Nodes start after their witness has written a line.** As strict. An outage now ends, for the judge, no later than it really does, so the
10 s for progress start earlier, and P5 is judged only while nodes are surely down. Power cuts last up to 3 s longer. No code enforces the order,
but breaking it can only raise a false alarm of P5, or excuse those 3 s.

**An outage counts only coordinators that etcd could elect.** As strict wherever progress is possible. Both versions were given all 64 ways to cut the links of
four machines. Every old outage is still one, so P5 is judged for at least as long. Three cuts are newly excused from progress, and in each
no connected part holds all the majorities. Both versions also excuse 16 cuts in which a shard's replicas are joined only through another machine.

## Not checked

- **Which workers were live.** A client cannot see that, so P2 and P3 are judged by the steps that
  were saved. A worker wrongly declared dead shows only in a rolling restart. For the same reason
  `begin()`'s clocks are only required to rise.
- **A disk that lies.** The power cuts discarded unsynced writes of virtual disks, and tore no block.
- On several machines: a lost etcd disk, and a server that ends by itself, which the next restart hides.
- Full disks, capacity limits, memory bounds, starting values, `lr_scale`, `copy=False`, the formulas
  of optimizers other than SGD, Ctrl-C, refusals of bad credentials, metrics, and all speeds.
- How soon a worker is parked or passed over, how fresh a quorum makes a tower, and the bytes that host groups save.
- Shampoo's formula, the average's value, `clip_norm="auto"`, and a clip's size outside lockstep. Previews under power cuts on several machines.
- Rounding in bf16, since the marks are exact in it. The limits on snapshots, and admission past its exact range.
- In the second audit, on several machines: `memory`, spares and a destroyed machine.
- The job is small: eight workers, four readers, three shards.

## The fourth audit: release 0.3.0

*The code that this describes is in commit 9320f38 only. It was never released.*


Someone who wrote none of the product added three checks, for renewed previews, the adapter's saved weights and whitened rows. No rule was loosened.
It ran on eight virtual machines: four under `paceline host`, of which the first three had etcd, three for clients and one for the operator.
Four jobs with TLS shared links of 400 Mbit/s under BBR: `large+previews`, `clipped`, `hosts+previews+bf16` and `rollbacks.py`.
Before the first fault, the busiest server sent about 340 Mbit/s. The links are tunnels, and the machines' speeds vary.

| list | faults |
|---|---|
| A | Power cuts of one server, of all servers, and of servers and clients together. One old disk, and one empty. Two old with the third late. Two empty. Three empty with the fourth late. Two old and one empty, and then all four empty, each until the true disks were put back |
| B | Each of etcd's machines at 40 Mbit/s for 35 s. A server cut off, both ways and one way. A split into halves. A server cut from all clients, and a client machine from everyone. A paused server, 5% loss, a power cut of servers and clients with a slow disk, and all servers at 150 Mbit/s |
| C | A's last three episodes again after the fix below, and a power cut from which one machine came back old |

Where two or three disks were lost for good, etcd was frozen 3 s before the cut, so that the remaining replica had every commit. Where the manual says
that the job must wait, the servers' witnesses stayed off until the missing disk was back. The judge then allows no acknowledgement, and starts its 10 s at that return.

| run | saved steps | reads | verdict |
|---|---|---|---|
| A, at `1c67b2b` | 22,595 | 40,146 | **One job lost its state**, so its record has no final read and was not judged. In the others, one alarm of progress |
| B, at `1c67b2b` | 26,069 | 48,864 | No wrong value. **22 alarms of progress**, and 115 waits that did not name the expected shard |
| C, at `6142848` | 10,490 | 19,829 | No alarm. Each job saved a step within 4 s of each return |

In the judged records 5,246 towers were ahead of the commit, and in 643 the shards' parts differed. PyTorch computed on a rounded preview 4,519 times, and none of
1,024 looks through `state_dict()` or `paused()` showed one. Whitened rows differed between shards by 0.0004 at most.

| what happened | cause and outcome |
|---|---|
| After three empty disks, a later power cut brought back a disk from before them. Coordinators took over from each other ten times a second or more in three jobs. One went on from version 298, set aside version 2,040 on every replica, and stayed stopped when the true disks returned. Its clients accepted nothing from the old history | etcd had been [founded twice under one number](hosts.md), so members of two clusters made a majority. Fixed in `6142848`, and list C passed |
| etcd's three machines came back old, or two old and one empty, and a fourth with a good disk came 10 s late. The job went on, and a new observer read 1 where 11 had been acknowledged. Found in a rehearsal on one machine | **Open.** To the servers it is a power cut that the fourth did not survive. The manual had promised that any one good disk is enough, and now states this limit |
| That fourth machine's replicas stayed `catching_up`, and set nothing aside until the coordinator changed | **Open.** The old record gives out a generation that the lost history had used, and a replica looks for divergence only under a later one |
| Clients of the large job got nowhere for 10 to 21 s: nine times as a link came back from 40 Mbit/s, three times while a server was cut from clients, and eight times at 150 Mbit/s. Each small job had one gap of 11 s while a link was at 40 Mbit/s | **Open.** The large job as a whole never paused for more than 7.6 s then, and at 150 Mbit/s no primary or coordinator changed. Probably single clients starve on full links, but that was not shown |
| In list A a follower was not fresh until 11.2 s after the good disk returned | **Open.** The large job took 7.5 s of that to rebuild two machines |
| In the split into halves, clients on the side without etcd's majority named the coordinator, or the shard that their own side lacked | What they said was true from where they stood. The judge expects the shards that the other side lacks, and P5's wording does not cover this. The rule is unchanged |
| The large job of list A first showed 462 violations of values | The auditor's mistake: the final read began before the last workers had left. The servers were started again on the same disks. With that read in its place, the same record has none |

Seven times a job's active coordinator was on the machine whose link was slowed. It moved within 8 s in five cases and after 31 s in one, and in the PyTorch job it stayed for all 35 s.
Once a primary on a machine that was never slowed was replaced as "much slower than others".

## Later notes

*The code that this describes is in commit 9320f38 only. It was never released.*

Rules are functions in `rules.py` and `preview_rules.py`, and episodes are methods in `faults.py`.

## The fifth audit: release 0.8.0

This one aimed at rounded steps, steps in two parts, one sum a host, early rows, previews sent as differences, `mode auto`, and the optimizers
`KLShampoo` and `WhitenedAdagrad`. Its rig and checker were written from the manual, by someone who wrote none of those. They are not in the repository.
Three server hosts and three hosts of four Python workers each ran in network namespaces on one machine, whose load average was between 50 and 750 on 32 cores.

### Marks that survive rounding

Tokens do not survive 8 bits. So step n of worker w adds 1 to column 16w + n mod 16 of each row that it pushes, in an additive table, an SGD table and
a tower. A sum on its way then holds only 0 and 1, and every read says how many of each worker's steps each row has. Hot, warm and cold
keys were drawn anew for each step. Each step also wrote rows of its own: exact ones that give its fate, and real values from 1e-36 to 1e15, and zeros,
that show how far it was rounded. Every 4 s the workers changed their `bits`, alike or mixed, and whether they previewed, prefetched or cached. A `mode` command came before each fault.

The checker judges P1 to P5 on every step and read, through rollbacks. It requires exact steps and reads to be exact, and rounded ones to be within the
[stated limits](../docs/rounding.md#how-far-a-value-moves). At the end, the model is read through each host's replicas alone, and from a restore at another shard count. All must have the same bits.

The checker named each of 13 planted errors. With a disk that lied about its last half second, the job stayed stopped, as P7 says.

### The last run, at `51be0231`

| load | faults | saved steps | dropped or refused | previewed reads |
|---|---|---|---|---|
| Kills, pauses, cuts, evictions, a lost majority, a power cut, an empty disk and a rollback | 28 | 5,773 | 46 | 2,883 |
| Five shards and steps of 40 ms, with overlapping faults | 13 | 6,916 | 56 | 6,129 |
| Syncs of up to 40 ms, and power cuts that lose or tear unsynced writes | 19 | 4,538 | 0 | 2,638 |
| Full shards, dropped tables, repeated keys and `copy=False` | 11 | 4,684 | 562 | 2,946 |
| A tower of 6 MB on links of 400 Mbit/s | 10 | 684 | 3 | 167 |
| Memory durability | 17 | 4,045 | 44 | 1,218 |
| An aggregator held between a step's two parts: paused there, or it, a neighbour or a primary killed | 13 | 6,820 | 2 | 6,057 |

**There was no breach** in these 111 faults, 33,460 saved steps and 34,199 reads, and replicas and restores agreed in each run. 18,679 of the steps that remained had been rounded.
Every worker saved a step within 2.8 s of each repair. Twenty earlier runs, from `57b1cc5d` on, had no breach either, in about 250 faults and 68,035 saved steps.

Smaller scripts passed at the same commit. They tried bad values of `bits` and `mode`, values at the limits, and a prefetch across an assignment, a pause, a rollback and a dropped table.
They also tried admission with split steps, and the adapter's weights outside a batch. Both new optimizers went on to the bit through a restart, a restore and a rollback, and `auto` kept its range.

### Finds

| what happened | outcome |
|---|---|
| By default, off loopback, the adapter read a frozen table in 16 bits. A stored 12345 trained as 12352, while validation saw the true value | Fixed in `4e0994ce` |
| What is frozen amid a loop was still rounded for up to ten more steps, probably by previews | The manual now says so |
| A late step stayed unsaved for as long as it was watched, 12 s, once the others had paused and nobody asked its ticket. 0.7.0 did so in one try of five, and this release in four | Fixed in `26f02b32`. It takes 1 s at most |
| With constant gradients and a fifth of the steps late, a preview of a table with `reduce="mean"` was up to 0.75 clocks ahead of the steps that it held. Over 1% of previews were behind the one before, by as much at most | No promise covers this. Unchanged |
| Once, a restarted worker took 10 s to rejoin, where its second death explains 2 s. The load was 750 | Not explained. 84 further starts each connected within 0.8 s |

The rig had a flaw of its own. Until its last nine runs it took each host's first worker for the aggregator, which was right only by chance. That showed when a debugger,
set to count the new paths, found none of them in that process. In the true aggregator it counted second parts, differences, early rows and roundings.

Not checked: an operator's own etcd, clock jumps, old disks, spares and moves, the C++ client by itself, and more than 12 workers. The power cuts caught only 7 unsynced writes in the last run and 14 before it. They
lost none of etcd's, and no rename. Nothing here judges how well a model learns.
