# The outside check of 0.10.0

This release turns previews and rounding on by default, and gives tables sizes, 16-bit rows, constraints, new optimizers and erasing. Each had its own tests, but mostly with one
worker and on loopback, where `auto` rounds nothing. So somebody who wrote none of it recorded a fleet on separate networks under faults, with [the walk](../tests/audit/walk/main.py).

## What is promised, and how it is seen

| Promise | Check |
|---|---|
| P1, P3, P6, P7 | Each step writes keys that name it. The end, and every snapshot, follower, export and checkpoint, must hold a prefix of each worker's saved steps |
| P2, also cached, prefetched and previewed | Each step adds a count and a token to shared rows. A read must hold what its bound, its minimum and its own tickets require |
| P4, P5 | A clock has the mode and rate that were announced. Nothing is saved without a majority, and each wait ends by its timeout |
| Passes, cursors, barriers, assignments, rollbacks | Against the same steps |
| A new optimizer keeps the weights | The counted tables switch among SGD and two Adagrads while the fleet trains. With a rate of 2³⁰ and an accumulator of 2⁶⁰, Adagrad is exactly SGD, so a wrong state or a rate of the wrong formula would show |
| An erasure is whole, and removes nothing else | By the keys of every later version, until a rollback brings them back |
| `max_rows`, and large rounds | Never more rows, none of an unsaved step, and the newest stay. Some steps bring 30,000 new keys |
| Constraints | On every whole version, and on reads in steps, to within their rounding |
| Rounding | Workers mix 32, 16, 8, 4, 2 bits and `auto`. A row is off by no more than its own worker allowed. Additive tables under `auto`, and lockstep, are exact |
| All copies have the same bits | Workers pause now and then. Followers, increments, checkpoints, snapshots and a rolled-back job with the same steps must have the same digests, and no replica may be reported as diverged |

## The runs

Eight workers on three machines, on a host whose load was 40 to 300 on 32 cores. Seeds 1 to 4 ran an earlier form of the clients.

| Seed | Commit | Besides | Saved steps | Faults | Rollbacks | Breaches |
|---|---|---|---|---|---|---|
| 1 | d9d46c96 | No faults | 1,385 | 0 | 1 | 0 |
| 2 | d9d46c96 | A clip. The tree was rebuilt amid it | 4,971 | 50 | 7 | 0 |
| 3 | 02dd7d1e | Large towers, faults in recovery | 2,378 | 46 | 3 | 0 |
| 4 | 02dd7d1e | A clip, spares, dense faults | 4,128 | 49 | 0 | 0 |
| 5 | 03dc5bbe | A clip | 2,837 | 39 | 3 | 0 |
| 6 | 03dc5bbe | Unsynced writes are lost, faults in recovery | 7,625 | 71 | 0 | 0 |
| 7 | 03dc5bbe | A clip, large towers, dense faults | 2,295 | 66 | 6 | 0 |
| 8 | 03dc5bbe | Four servers, spares, `window=12` | 6,073 | 58 | 0 | 0 |
| 9 | 52864975 | As 6, with a clip | 5,223 | 71 | 5 | 0 |
| 10 | 52864975 | Many barriers, and faults of coordinators and links | 4,124 | 77 | 5 | 0 |
| 11 | 999f12f1 | A clip, faults in recovery | 5,368 | 55 | 5 | 0 |
| 12 | e7111076 | Large towers, unsynced writes are lost | 4,138 | 46 | 5 | 0 |
| 13 | 4b1d0129 | A clip | 4,849 | 55 | 3 | 0 |
| All | | | 55,394 | 683 | 43 | 0 |

The first twelve hold 58,135 reads in steps, of which 7,527 were previews and 31,958 rounded, and 10,756 outside. 1,351 versions were compared with another copy, bit for bit.
There were 105 new optimizers, 129 erasures, 194 large rounds and 561 passes of a barrier. The judge finds all 38 forged errors in the record of seed 8.

We made two mistakes.

- Seeds 1 and 2 first failed on the noise in a rounded tower. Our bound took its 8 bits for a row's, a 126th of the largest value. They are a small float, which moves by up to an eighth of itself, as its header said
  and the manual did not. The manual now does, and the bound is the root of the number of steps. Neither run was repeated. One missing step still shows, by projection on the pushed pattern.
- A forged weight beyond its clamp was missed, because `max_norm` had kept every weight far from the clamp. From seed 7 on the limits are such that both bind.

The walk does not see a clip that takes effect, which rows `max_rows` picks among the old ones, or the values of a rounded read. A large preview is checked only from below. It has no PyTorch.

## Reshards, spare machines and large tables

These came later, and the walk learned to draw them.

| Promise | Check |
|---|---|
| A reshard keeps every saved step, and ends | A second operator moves the job among 1 to 6 shards all the while, by the manual's four steps. It kills its command at random, and abandons some moves. Every rule above holds throughout, but tables with `max_rows` may differ across a move |
| A spare machine takes over all roles | A host goes for good. Within 70 s every node must be well or retired |
| Increments and followers of a large table | One table begins with 60,000 rows, and each step adds to four. In every whole version, their count and a weighted sum must be those of its steps |

| Seed | Commit | Besides | Saved steps | Faults | Rollbacks | Reshards | Hosts lost | Breaches |
|---|---|---|---|---|---|---|---|---|
| 22 | Before landing | Reshards | 1,917 | 27 | 2 | 6 | 0 | 0 |
| 24 | Before landing | Spare machines | 5,815 | 4 | 0 | 0 | 2 | 1 |
| 25 | Before landing | Reshards, lost disks and unsynced writes | 2,342 | 35 | 0 | 6 | 0 | 0 |
| 31 | 263b0567 | Reshards, a clip | 3,239 | 30 | 3 | 9 | 0 | 0 |
| 32 | 263b0567 | Faults in recovery | 3,483 | 48 | 1 | 0 | 0 | 0 |
| 34 | 263b0567 | Reshards, spares, unsynced writes are lost | 1,845 | 44 | 0 | 7 | 0 | 0 |
| 35 | a72d5a77 | Spare machines, faults in recovery | 5,098 | 39 | 3 | 0 | 3 | 0 |
| 36 | 0daed440 | Reshards, larger tables, unsynced writes are lost | 2,748 | 46 | 7 | 12 | 0 | 0 |
| 37 | a72d5a77 | Reshards, no faults | 5,144 | 0 | 0 | 9 | 0 | 0 |
| 38 | 0daed440 | Reshards, dense faults | 2,375 | 46 | 1 | 9 | 0 | 0 |
| 39 | 7ce30776 | Reshards and spare machines | 11,096 | 12 | 0 | 3 | 1 | 2 |
| 40 | 7ce30776 | A clip, unsynced writes are lost | 4,444 | 31 | 3 | 0 | 0 | 0 |
| 41 | 7ce30776 | Spare machines, old and damaged disks | 3,270 | 34 | 4 | 0 | 1 | 0 |
| 42 | 7ce30776 | Reshards, spares, `window=12` | 4,900 | 43 | 5 | 11 | 0 | 0 |
| 43 | 7ce30776 | Large towers, dense faults | 3,022 | 55 | 5 | 0 | 0 | 0 |
| 44 | b2886a49 | Reshards, a clip, unsynced writes are lost | 1,973 | 44 | 2 | 9 | 0 | 0 |
| 45 | b2886a49 | Faults in recovery | 2,186 | 42 | 4 | 0 | 0 | 0 |
| 46 | b2886a49 | Spare machines | | | | | | Not judged |
| 47 | b2886a49 | Reshards, large towers, faults in recovery | 5,144 | 48 | 5 | 11 | 0 | 0 |
| 48 | 2e55041a | A clip | 2,449 | 27 | 3 | 0 | 0 | 0 |
| 49 | 2e55041a | Reshards, unsynced writes are lost | 9,853 | 80 | 6 | 22 | 0 | 0 |
| 50 | 2e55041a | Spare machines, no fault of a second host | 2,608 | 37 | 1 | 0 | 3 | 0 |
| 51 | 2e55041a | Reshards, large towers, a clip | 1,633 | 32 | 2 | 7 | 0 | 0 |
| 52 | 2e55041a | Unsynced writes are lost, faults in recovery | 3,023 | 39 | 3 | 0 | 0 | 0 |
| 53 | 2e55041a | Reshards, spares | 2,160 | 28 | 1 | 10 | 0 | 0 |
| All | | | 91,767 | 871 | 61 | 131 | 10 | 3 |

Faults are those that were drawn, and include losses of a disk or host that the job could not spare, which are then left out. The judge finds all 42 forged errors in the record of seed 25.
In seed 37, no step was dropped but those that a worker had left open. No run lost a step or gave a wrong answer. The breaches were these:

- **Seed 24.** A spare machine that had taken over was lost in turn, and replaced from another zone. It was never retired, so the next power cut stopped the job until it came back. a72d5a77 mended that, and seeds 35 and 41 ran after it.
- **Seed 39.** A reshard leaves spare machines with no servers, so a lost host's replicas crowd onto the others, and it is never retired. 02baa459 mended that. The other breach is the walk's own: it then listed two hosts of one zone,
  which is rightly refused.

The walk had four more faults of its own, in runs that are not listed. In seed 21 the operator erased the large table's counted rows, and the judge saw it. Seed 23 passed, but lost no host.
Seed 33 waited for ever for a lost host's new servers, where an operator would abandon the move. Seed 36 was begun three times in vain: twice a paused host's nodes outlived its power cut, and once old servers' folders filled the disks.
Seed 46 was ended unjudged. A host was lost for good and a second restarted 3 s later, so the job waited for `go-on`, as promised, and the walk never gave it. It now does.

Other trials, as a user:

| Trial | Result |
|---|---|
| 66 increments of eight large tables, through kills, rollbacks, drops, erasures, changed options and reshards | Each gave the full export's bits, and exactly the keys that had gone. After a reshard that evicted rows, a follower stayed at the version before it until the next push. That is mended |
| A follower of two shards that were 95% full | None of 41 versions was mixed. We could not tell whether a pin was given up |
| Nine checkpoints with a replica killed, and five restores into 12 shards that were killed | Each was one whole version |
| Workers frozen for 0.8, 3 and 12 s, in four modes and in host groups | Others were held for 10.1 s at most in lockstep, and 1.0 s under a bound. All sums were exact |
| `exclude` and `filters`, with odd paths and in S3 | An excluded day came back if it had moved, a pattern under `--unseen` excluded nothing, and a window trained an earlier loop's files. The first is mended, and the others are refused |
| `transform` in PyTorch, with a kill, a failover and a rollback | No row was missed. Each short loop forked amid its first step, which cost 13 deaths against 1. It now forks before the step, but a run on a busier machine still had 10 |

## Late shards, crowds, exclusions and promotions

The last speed work had run under faults only in the simulator. Eight workers on three shards reach little of it: hosts carry beats and observers rest only among 64 workers, and steps of one example have no warm rows.

| Promise | Check |
|---|---|
| P2 holds with a late shard's last preview | One primary after another is frozen in spells of 20 to 150 ms, beside all other faults |
| A step reads what preceded its barrier, and its own assignments | It must hold the saved steps and the assignments of each rank that it has awaited. A tower that previews carry shows the last assignment |
| P1, P3 and P4 hold in a crowd | 66 or 72 more workers share the hosts' groups. Each of their steps writes a key of its own |
| An observer that has rested reads nothing stale | A second observer idles for 1 to 3 s between reads, and up to 6 s in a snapshot |
| No row is lost between a step's hot and cold parts | Steps push 1,650 of 3,000 rounded rows, of graded warmth. Every whole version must have their sum |
| An exclusion outlives failovers and rollbacks | It stays listed, and no worker that has heard of it trains its file. All other items are trained once |
| So does a promotion | A gated follower serves the bits of the export that was promoted last, and `status` names it |

Saved steps include the crowd's. The host's load was 100 to 300, and the walk had five cores.

| Seed | Commit | Besides | Saved steps | Faults | Rollbacks | Reshards | Hosts lost | Rules that failed |
|---|---|---|---|---|---|---|---|---|
| 443 | 2dc6d279 | A crowd, warm rows, no faults | 21,958 | 0 | 0 | 0 | 0 | 0 |
| 444 | 2dc6d279 | A late shard of 8 | 2,308 | 29 | 0 | 0 | 0 | 1 |
| 445 | 2dc6d279 | A crowd, warm rows | 14,828 | 39 | 4 | 0 | 0 | 0 |
| 446 | 2dc6d279 | A late shard, warm rows, reshards | 1,296 | 35 | 2 | 9 | 0 | 0 |
| 447 | 2dc6d279 | A crowd, a late shard, reshards | 10,126 | 37 | 2 | 8 | 0 | 0 |
| 448 | 2dc6d279 | A late shard of 8, and nearly all reads ask for previews | 4,956 | 37 | 0 | 0 | 0 | 0 |
| 451 | 2dc6d279 | Unsynced writes are lost, faults in recovery | 1,490 | 71 | 5 | 0 | 0 | 0 |
| 453 | b22f0249 | Reshards, spare machines | 3,676 | 7 | 0 | 6 | 1 | 2 |
| 454 | b22f0249 | Exclusions and promotions, reshards | 4,242 | 35 | 4 | 10 | 0 | 0 |
| 455 | b22f0249 | Spare machines, faults in recovery | 4,550 | 42 | 5 | 0 | 3 | 0 |
| 456 | b22f0249 | A crowd, a late shard of 8, faults in recovery | 19,698 | 36 | 2 | 0 | 0 | 0 |
| 457 | b22f0249 | A crowd, warm rows, reshards, unsynced writes are lost | 9,580 | 27 | 5 | 7 | 0 | 1 |
| 458 | b22f0249 | Exclusions and promotions, power cuts, old disks | 4,291 | 46 | 2 | 0 | 0 | 0 |
| 459 | 333d6287 | Reshards, spare machines | 10,492 | 10 | 0 | 3 | 3 | 3 |
| All | | | 113,491 | 451 | 31 | 43 | 7 | 7 |

Up to seed 458, the client library was a copy that counts these paths. It had 2,789 reads with an older part, 55,780 packets of carried beats, 194 clients that woke from rest, and 1,701 steps that gave up hot rows.
No observer lost a snapshot in a crowd. Exclusions are the thinnest part: the runs of this table and the next have 47 in all.

| Seed | What failed | Whose fault |
|---|---|---|
| 444 | A step that began 60 ms after `exclude` had returned trained that file. Its worker had not heard yet | The manual's, which spoke only of steps begun earlier, and is mended. The rule now counts from the worker's next acknowledged step, or from a later rollback |
| 453 | After a reshard, a replaced machine's coordinator stayed `unreachable` | The product's. d46a05d1 mended it, as seed 459 shows |
| 453 | A cursor was that of a dropped step | The judge's. A retried batch keeps its first cursor, as the manual says. The rule now wants exactly that one |
| 457 | A read lacked a step of the version that it reported | The judge's. One shard had answered after a rollback, with the checkpoint's values, and the step was dropped |
| 459 | A host was not retired, a reshard never ended, and a worker raised | The walk's. It took a fourth machine with three spares, and with it a whole zone. It did not expect a micro-batch to time out |

Seeds 441 and 442 are not listed. We changed the clients amid the first. The second wanted the sum of rounded rows to be exact, and it was off by 1e-5. Each row is now taken to the nearest whole step.

### Does the check see these paths?

The judge finds all 50 forged errors in the record of seed 465. We also built two faulty libraries.

| Fault | The walk | A script aimed at it |
|---|---|---|
| An older part need not keep P2 | Found it in a minute, by three rules (seed 449) | |
| An older part may precede the reader's barrier or assignment | **Missed it twice** (seeds 450 and 452) | Found it in 29 of 85 reads |

The second needs a shard that is late in the very wave after the assignment, which the walk's random spells hardly ever give. So the script freezes a primary just then, among six workers on eight shards.
With the true library, none of 280 such previews was old. The simulator has a story and a mutant for the barrier.

## After the last change

These ran on the release's code, one at a time on three cores. The whole suite ran beside them.

| Seed | Commit | Besides | Saved steps | Faults | Rollbacks | Reshards | Hosts lost | Rules that failed |
|---|---|---|---|---|---|---|---|---|
| 460 | 9f0b28b8 | Reshards, spare machines | 6,815 | 19 | 0 | 13 | 1 | 1 |
| 461 | 9f0b28b8 | A clip, faults in recovery | 5,603 | 68 | 2 | 0 | 0 | 0 |
| 462 | 9f0b28b8 | A late shard, warm rows, reshards | 2,521 | 36 | 2 | 13 | 0 | 0 |
| 463 | 9f0b28b8 | A crowd, a late shard, reshards | 11,150 | 28 | 5 | 8 | 0 | 0 |
| 464 | 9f0b28b8 | Spare machines, old disks, faults in recovery | 9,847 | 30 | 11 | 0 | 3 | 1 |
| 465 | 9f0b28b8 | Every kind of fault, with default settings | 5,928 | 54 | 0 | 0 | 0 | 0 |
| All | | | 41,864 | 235 | 20 | 34 | 4 | 2 |

No run lost a step or gave a wrong answer. In both failures the job trained on, and a lost machine was still not `retired` after 70 s.

- **Seed 460** is the product's, and [open](../docs/known-issues.md). A spare machine that had taken over was lost, and a reshard gave it new spare servers before it was retired. In a script of its own, the job then waited for it after a power cut.
  `drain` prevents that, and `go-on` ends it, with every step. A first try of this seed was cut off by our own time limit, and left no record.
- **Seed 464** is the walk's. As in seed 46 the job needed `go-on`, which worked. A machine that the operator has given up is not waited for, and by design is not retired either. The walk still expects that.

| Trial, as a user | Result |
|---|---|
| One to three workers killed amid `pt.Optimizer()`, each with other weights, in 36 new or growing jobs | All new tables came from one worker, and trained ones were untouched |
| Rollbacks at six places in loops with a `limit=` or a stateful source, with one worker | The script went on or got `RolledBack`, and in the end each item was trained once |
| `export --from` over a promoted file or its base, also through links | Refused, and the files were intact |
| Paths that are not UTF-8, partitions such as `shop=007`, metrics that are NaN | Right |

## The adapter and the options, as a user

| Trial | Result |
|---|---|
| Four PyTorch ranks on two machines, with a primary killed. Lockstep with default options, and `exact=True` under `auto` | No read was previewed or rounded, and the weights were PyTorch's to 2e-7 and 3e-5 |
| The same with defaults, under `auto` | 93% of reads were previews. A summed buffer and frozen weights stayed exact |
| 400 tables of width 1 to 1,025, with keys from all of 64 bits, and rows from 1e-25 to 1e7 | All keys arrived, zeros stayed, and exact steps among rounded ones stayed exact. The worst row was off by 0.4%, 8%, 43% and 75% of its length in 16, 8, 4 and 2 bits |
| The new options from C++. Three ranks that all say `replace_optimizer`, and a late worker | Right |

The adapter had six faults. Each has a test that failed before its fix.

| Fault | Fix |
|---|---|
| A launch with `"reset_state"` that was refused at one table had reset the earlier ones | It first checks each new formula, and declares all tables with their old ones |
| A run that had trained reset its state, and was then refused at its first step for its new rates | Such a run replaces nothing |
| After `table set optimizer=`, a running script with another rate than the job's first scaled the new rate by that ratio: 0.001 for 0.01 | It counts as an operator's rate |
| A rollback past an operator's new optimizer left a script training with the old one, in silence | `RolledBack`, for any script |
| `attach`, `follow` and a large `load` refused a fresh `nn.Embedding(max_norm=)` | They leave it to the servers, if the table has it |
| A traced large table ignored a `max_norm` that its job had not applied | The program scales the rows |

One case of the first is [open](../docs/known-issues.md): a shard may have no room for a later table's state. Only one command for all of a model's tables would close that.

## Changed tests

**`test_a_series_is_restored_to_other_shards`** had become weaker. Its old assertion cannot hold with trials, since 9 of the newest rows now depend on the shards. But its successor looked at no value of `sized` after the first step.
Each row must now equal a replay in NumPy of some tail of its pushes, and the rows that both of the last two steps pushed must stay.

**The simulator's rule on a replica that sets its disk aside** was read, and not run. At first it excused any old disk that had a logged round, which is usual. It now requires a round that the job did not commit,
on a disk that was made old or cut short, and has not caught up since. In every other case it is as strict as before.

**Six scripts that take the spare roles out of their job file** kept every assertion, and the layout that they had. We ran copies on the default layout too. Four passed once they knew the spare member and coordinator from the others.
A fifth had to move a spare member with its coordinator, which the runbook did not say, and now does. In the sixth a spare takes the seat, so it would pass without testing anything.
`SpareMachine.TakesOverEveryRoleForGood` covers the return of an old host there. The suite runs the other five stories only without spare roles.

**Two Slurm scripts** now wait for their run to end. Each passed in 7 s, and failed after 305 s or so with its fix taken out.

**The programs' check of an abandoned run** was read, and not run. At first it would have missed a finished edit that the job had lost. It now expects an uncommitted edit only in the files of its own verdict.
