# The simulator, and what it found

**The problem.** The protocol had been written, but had met no fault. Real processes get through a few
faults a second and never the same way twice, while the races that matter need two or three faults
within one round. [docs/testing.md](../docs/testing.md) describes the result.

## Choices

**Where the oracle gets its truth.** We weighed three sources.

| Source | Why not, or why |
|---|---|
| Only what clients see | That is `paceline check`. It notices a fork only if somebody reads both branches |
| A second ledger, written from the same rules | It would catch every mutant merely by differing, and show nothing about the promises |
| Manifests on the wire, writes to etcd and syncs to disk, with a model of one process | Chosen. It stops at the instant of the fault. The real ledger supplies only free choices, such as a joiner's clock |

**Stories, not saved seeds, as regressions.** We meant to keep each failing seed. But one message more or
less shifts every later draw: seed 123198 began to pass after an unrelated change, with its bug still
there. So the serious bugs each got a story, and a mutant that undoes the fix to show that the story
still bites. The first story for bug 3 passed without the fix, and only its mutant revealed that.

**Mutants as text replacements.** A switch in the real code could ship, and a unified diff breaks
whenever a neighbouring line changes. A replacement must match exactly once or the run fails, which it
did three times in its first hour, each time after a refactoring. Only the patched file is compiled.

## Bugs

Seeds are those of the commit before each fix.

| | Seed | What went wrong | Fix |
|---|---|---|---|
| 1 | 71 | A coordinator cut off from the replicas, but not from etcd, kept the record for ever. Judging liveness by writes to etcd prevents duels, and causes this | It writes that it is cut off, and a standby that is not takes over. Replicas beat only to coordinators that they hear, so one-way cuts count (`cd086d4`) |
| 2 | 4150 | Recovery chose an uncommitted round that one replica held, and waited for ever once that replica was gone | Answers of unreachable replicas are forgotten (`2975131`) |
| 3 | 109 | **Replicas could drift apart.** A restart voided a prepared shard's votes, and the new primary was sent the same seal. It summed in its own order, so one round id had two deltas | A round is abandoned if its primary is newer than it (`5b4ea3c`) |
| 4 | 4150 | During a long recovery, timeouts said that no coordinator was active, and did not name the shard | The recovering coordinator says what it waits for (`1eb81b9`) |
| 5 | a story | The initial values of every worker that lost the race to declare a table stayed in memory for two minutes | Dropped once the table exists (`c9076e7`) |
| 6 | 6 | A spare that had become a replica took a second answer to its offer for bad input | Ignored (`88ebd26`) |
| 7 | 464 | A replica that caught up from an image kept settled slices until the next commit | Dropped on a tick too (`89dd9e7`) |
| 8 | 120412, 387013 | After an outage a read waited out its back-off, 2 s or more, and the fleet waited with it | Asked again when its replica is back, or the coordinator is new (`505fbaf`, `1ff92ff`) |
| 9 | 64150 | A coordinator that could send but not receive sealed the deaths of healthy workers, and its successor committed them | Silence counts only while it hears replicas (`6312c34`) |
| 10 | 123198, 274228 | **A spare's weights could go wrong.** After a rollback of etcd it was listed in a second shard, and applied that shard's rounds | Beats, rounds and read replies count only in their own shard (`53498e1`, `487156d`) |
| 11 | 602361 | Of several rounds that arrived together, a replica voted for the last and not the highest, and the job stood still | The highest (`a17862f`) |

Bug 3 is the lesson. 24,000 seeds had passed over it, because our gradients were whole numbers, whose
sum is the same in any order. It showed as a puzzling failure of an unrelated mutant. With fractional
gradients and a direct check, it failed 10 seeds in 407. A workload chosen to make the oracle exact had
removed the very thing that could go wrong.

**etcd rolled back to before a move.** Only the commit record said who holds a seat. Once it forgot a
move, the old holders were a majority again and might lack committed rounds. With such rollbacks
allowed, 24 of 18,000 seeds failed: 6 forked the history and 18 stalled. We first excluded the case from
the promises, but it would have lasted for the life of a job. [moving-replicas.md](moving-replicas.md) has the fix.

## Where the simulator was wrong

Each of these failed a correct protocol, and was changed.

- It held a restarted replica to the last acknowledged version. The rule is the commit record's version,
  which is higher, except after a rollback. Reads are still held to all that was acknowledged.
- It gave a worker 30 s to make progress. After a long spell of async the front rightly waits longer, for
  laggards that do not skip. The wait is now renewed while the minimum climbs towards a boundary.
- A late worker went through every finished pass, began no step for seconds, and was rightly declared
  dead. It now starts near the current pass.

## The safeguards

Every mutant is caught. Four deserve a note.

- **The horizon last.** Moving it before a change of mode broke no promise in 3,000 seeds: the boundary
  is then later, but still safe. A ledger test holds the order.
- **A primary prepares only with every slice.** No seed reaches this, since a new term already voids
  the receipts. It is a second defence, and a story forges a receipt to reach it.
- **A step's bytes never change.** There is no check to remove: slices are immutable. Its mutant stages
  other bytes under the same name.
- **A round without steps abandons the open one.** Here instalments are only hints, so the open sum is
  kept for the next round. The mutant lets the empty round take it.

## The long run

A first attempt, at `2b5290d`, was stopped after 240,000 seeds, to fix what it had found: the first
halves of bugs 8 and 10, and the late worker above.

Seeds 0 to 999,999 then ran at `53498e1`, in 30 minutes on 12 cores of a busy AMD EPYC machine (as 12
processes of `simulate --threads 1`, with mimalloc preloaded, which saves about a quarter). They held 3.6
million changes of primary, 2.9 million of coordinator, 1.2 million power cuts of every server and half
a million moves. **16 seeds failed:**

| Seeds | Bug |
|---|---|
| 12 | 9, healthy workers declared dead by a deaf coordinator |
| 2 | 10, a spare that applied another shard's rounds |
| 1 | 8, a read that waited too long |
| 1 | 11, a round that never got its vote |

None lost or doubled an acknowledged step. All four bugs are fixed, and seeds 1,000,000 to 1,029,999 pass
at `e43b3fa`. At `4894285`, with host groups, paced rounds and rollbacks across moves, 1,008,000 new seeds
all passed. At `36bb098`, 90,000 new seeds passed; a million on 32 threads of one process was stopped
unfinished, so it shows nothing. Three of the four showed once or twice in a
million, so 4,000 seeds guard against breaking the protocol and do not show that it is right.

## With full links, lasting cuts and little memory

The search now draws those, and rollbacks, drops and expiry, so a seed costs ten times as much and is much harder to pass.
At `1a4e8e7`, 121 of 926,000 seeds failed. Two kinds were mended: 41 in which a coordinator, cut from the only copy of the last round,
waited for ever, and 4 in which a shared read told a live worker that it was not. The rule for the first had been written, and was
removed with the commit ahead of the record, for which we thought it existed. In one seed (2369050) the oracle saw a slot move without a
round, as an old coordinator's swap landed after etcd had rolled back. The next section explains it.

At `c4631d5`, seeds 4,000,000 to 5,000,999 ran on 308 cores in five minutes. **90 failed.** None lost or doubled a step, or read a wrong value.

| Seeds | What the oracle saw |
|---|---|
| 40 | A worker or a pass made no progress for 30 s |
| 15 | A replica did not catch up, or kept a staged slice |
| 24 | A healthy worker was declared dead |
| 11 | A failover with no fault |

## What those failures were

**Seed 2369050 was the oracle's fault.** Round 160 was prepared by a majority that included a newcomer, and its coordinator asked etcd to commit
it and give the newcomer its slot. The swap timed out. A successor committed the same round and the same move, and etcd was then rolled back to
exactly the value that the first swap expected, so its retry landed. The oracle knew a commit only as a longer history, and this one was not. It now
takes any rise of the record's version for one, and checks that the new holders have a majority for that round. They do: the seed passes with
the same trace, and a story repeats it.

| what failed | cause | mend |
|---|---|---|
| Five traced stalls | Primaries evicted each other's steps in turn | [Grants](flow-control.md#when-memory-is-full) |
| 4529712 | The grace needed a flag that the late beats carried | [No flag](sick-workers.md#three-more-and-one-rule) |
| 4019764, 4034679 | The oracle gave 30 s to the slices of an upload, which live 120 s once their client has died | It waits that much longer for slices. Catching up still gets 30 s |
| 10000456 | A pause that all ranks had taken counted against the lockstep step after it, so a long validation cost the last rank its step | The wait starts again when the pause ends |
| 10001221 | A source let an image expire while its pieces still crossed a slow link, and the rebuild began again for ever | The borrower's reminders keep it. On full links the oracle adds the time that a shard's tables take to cross |
| 12003981 | A declaration that waited for a rollback kept its grant of the memory that the rollback needed | A slice that is put off gives up its grant |
| 13016315 | The only live worker lost its views on a full link, and a standby took the holder for deserted | On full links a worker must call for 2.5 s more. The standby relays for it meanwhile |

The last four are seeds of builds in between. We first took 10001221 for an impatient oracle alone, and only the longer wait showed that the rebuild never ended.

A second reader found all three changes to the oracle wider than their causes. The wait for slices could hide one that a live client had leaked, so it
is longer only where an uploader may have died. The wait to catch up is longer only if a replica has rebuilt. And a round that commits again
must name the holders that the ledger had at its version, as it must the first time.

## A cheaper seed

*The code that this describes is in commit 9320f38 only. It was never released.*


The profile is flat: a quarter is allocation, and no function of ours has 4%. Core-seconds for 400 seeds, twice each, at a load average of 37:

| Build | Seconds |
|---|---|
| Ordinary | 17.3, 16.3 |
| With tcmalloc preloaded | 15.3, 15.2 |
| `build_optimized`: that, link-time optimization, profile feedback, static protobuf, and an event heap of plain numbers | 8.6, 9.6 |

The last four were not timed apart. Both builds count the same events in 300 seeds. Slower ticks or shorter runs would save more, and find less.

## What still fails

*The code that this describes is in commit 9320f38 only. It was never released.*


One seed in twenty has full links and no fault, so we ran that kind alone to see twenty times as far. At first 8 of 20,000 failed. [The mends](reach.md#what-the-search-found-next)
left 4 of 12,000 at `c42f210`, and 8 of 66,000 in the builds between. Of 58,000 seeds of all kinds at that commit, one failed (43004141).
We traced those five, and all are of one kind. Seed 191613 was too, and passes now only because it has another run.

A queue of 10 ms holds five connections. While six are busy the simulator drops every packet of any other, where real TCP would slow the busy ones down.
A machine then loses three packets running to every server, or two each way, and is silent for over a second. A paused primary on full links must be found within 1 s, and the coordinator sees no difference.

| Option | Verdict |
|---|---|
| A grace for three losses | Every real pause on full links or busy cores would cost 0.8 s more, and longer lock-outs would still fail |
| Clients as witnesses | They do hear the machine. Not built: one more detector, and in some seeds the workers are locked out as well, so that a new primary is right |
| Hold data back while a control connection stalls | Not built. It needs a rule in every sender, and does nothing for a link that is full inbound |
| Make the queue fairer, or excuse such runs | Either is a looser test. Not done |

Seed 56948 belonged to a build that was not recorded, and could not be run again. Seed 27006730 had the same symptom, and is mended.

### A million seeds at 0e0869d

*The code that this describes is in commit 9320f38 only. It was never released.*


Of seeds 50,000,000 to 50,999,999, 21 fail and one is undecided. The last such run had 90 failures. None of the 21 reports a lost step or a wrong value.

| kind | seeds | what we know |
|---|---|---|
| A false death or failover | 17, such as 50156129 and 50212724 | Not traced. Most fall where the kind above does |
| Nothing commits, with staging memory full | 50350221 | A real stall. The primary refuses a granted slice for ever, and its worker's claim keeps the coordinator from granting another. We suspect a slice that has arrived and waits for room for its rows |
| A shard never logs a round | 50894212 | Not traced |
| A pass does not end in time | 50178885 | One worker with steps of a second was still making progress |
| A refused table exists | 50939332 | The declaration was refused because the table had just been dropped. The oracle takes any refusal in a job with a limit for a lack of room |

The preview oracle searches subsets of the unsaved steps, and did not end on two seeds with dozens of them. A search that meets in the middle passed 50890219, but not 50950843 within 40 s. It made a story take 21 s, so it was not kept.

## Later notes

*The code that this describes is in commit 9320f38 only. It was never released.*

Seed 20058182 was the oracle's fault too. One worker on links of 2,000 bytes a second saved two items every 1.15 s, and a pass of 60 got 30 s. On such
links it now also gets the time that its bytes take. A second reader has checked that.

## A hundred thousand seeds

| Commit | Seeds | Failed |
|---|---|---|
| 5cb3d82 | 24,000 to 99,999 | None |
| 5cb3d82 | 100,000 to 239,999, only those with full links and no fault | Five: [crowded links](bugs/false_verdicts_on_crowded_links.md), [starving](bugs/waiting_worker_starves_in_async.md) and [a refused worker](bugs/honest_worker_refused_as_a_liar.md) |
| 260c152 | 0 to 35,999 and 80,000 to 99,999 | [81441](bugs/standby_ignores_awaited_replica.md) |
| 132993b | 0 to 99,999 | None |
