# Programs drawn from the contract's grammar

## The problem

[The first generator](adapter-programs.md) drew one script with switches: three epochs of one loop each. It passed 400 seeds on the first cut of the
adapter's new contract. Scripts written by hand then found nine kinds of silent error in that same cut, and old tests seven more. Nearly all lay in the
*order* of a script's parts: a read before the first loop, a second run, a pass after an edit. A generator of one shape cannot see those.

The new contract is a grammar, so the shape can be drawn too.

## The design

**A shape is text.** `decay pass ( shared judge ) / files` is two runs, and the brackets are an `epochs()`. A tree of objects was the first thought. Text
won because everything else then comes free: an illegal program is a legal one with one more word, shrinking deletes words, and a failure or a mutant is
one command line.

**The script and the replay walk the same statements.** A statement that is plain PyTorch, such as a verdict or a change of rate, is written once. So the
replay knows what PyTorch makes of an inserted statement, wherever it stands. Only loops, edits, epochs and stops have two forms.

**Every writing of a file is kept**, and each must match. Comparing only the last one would miss a verdict that ran on wrong weights, and then again on right ones.

**Outside lockstep the same replay runs, and only counts are compared.** The model sums its examples in a buffer, and each edit adds that sum to a weight.
So a verdict or an edit that comes one step early shows. This replaced a table with a row for each item, which needed a fixed number of epochs.

**A run that is cut short may lack its last edits.** The job counts its edits in a weight. The replay leaves out as many as are lacking, but only from the
end of such a run, and only after its last saved step.

**A fault waits for a statement**, and then for some points or steps. It used to wait for a share of an estimated number of points. With drawn shapes that
estimate would need a model of the adapter's calls, and edits and verdicts would get almost no faults.

**A refusal's mutant names no line of the source.** It is only a program. The program runs, its traceback says which `raise` ended it, and that one is
removed. If another stands behind it, that goes too, until the program fails. Edits by text were the alternative: after one rewrite of the adapter,
27 of the 52 no longer matched. They remain for mechanisms that are no refusals.

Seven refusals have no program that gives a wrong number once they are removed: for example, a second run's `Pass` was then simply trained again. They
guard against what the script may have *meant*, which no replay knows. Their programs say `must_be_refused`, so those mutants only show that the refusal
is tested. The same holds for most breaches.

## Cost

A small program took 1.4 s of CPU. A quarter of a second of it went into forking a process with PyTorch loaded, only to ask that a server die with its
parent. `setpriv` does that with no copy. A small program has about 70 writes, so all crash points of 30 programs take over an hour of one core. CI takes
every eighth, from an offset that differs by program.

## What they found

| finding | how often | outcome |
|---|---|---|
| A restarted rank 0 replaced the starting weights after a verdict had been committed on them. `state` was of one model, and training of another. Silent | 1 of 70 seeds of a shape that begins with a baseline | [The start is final now](the-start-is-final.md) |
| The same replacement hung a job for good, if another rank committed an edit in its middle | Legal seed 74, once | Likewise |
| A read after a source that resumes itself was free, though such a script may be launched again. The restart saved later weights. Silent | 1 of 300 illegal seeds | Refused now, and a mutant |
| Two workers that began a run together read one record of an atomic write, and not yet the other: a `KeyError` | 3 of about 700 seeds | Mended, and not seen again |
| With `resume=False`, a late worker with no rank or name is refused as a second launch | Legal seeds 14 and 112 | A limit, and the error says what to write. Such workers are drawn with names |
| With `resumes_itself=True`, a declared rank that is alive but late is not awaited. The epoch is committed without it, and its batches are never trained. Silent | Legal seeds 356, 454, 548 and 551 | [Such a rank is now awaited](stateful-sources.md#a-rank-whose-source-resumes-itself). `plain shape='( itself judge )' epochs=1 workers=2 fault=late percent=90` shows it |

## Where the test was wrong

- `paceline lr` counts from a clock that it reports. After a kill, that may be a step later than the next run's first.
- I took `limit=N` for N whole batches' items. It is N steps, and a short one counts.
- I carried the fraction of a round that a limit leaves into whatever loop came next. It waits for the next loop over the same pass. The contract leaves
  the rounding open, and both are the same in every launch.
- With `resume=False`, a second loop over a shared loader begins again, as in PyTorch. I had expected it to go on.
- Ranks do not await a dead one at the end of a source that resumes itself, so a verdict may lack that rank's batches. Nothing is promised of such a
  source. With several ranks it was drawn only where nobody dies, until every declared rank was awaited.
- A relaunch may give a *new* loop another limit or `accumulate`. I had held the whole run to the relaunch's.
- A second loop over a source with no name begins it again. And a `break` in place of a batch's step rightly gives that batch back.
- Thirteen of the first 26 mutants of refusals survived. Most kills came before the first step was saved, since I had counted points, and a loop's
  beginning has many.

## The runs

The goal was 2,000 seeds of each generator on the finished adapter. **It was not reached:** the machine was three to six times overloaded. These ran, on
adapters that differ from the finished one by a few late fixes:

| generator | seeds | commit | failed |
|---|---|---|---|
| Legal | 190, from 0 | 99cd863c | 2, the workers with no names |
| Legal | 386, from 188 | 61d29209 | 4, the late rank |
| Illegal | 159, from 0 | 99cd863c | None |
| Illegal | 260, from 159 | 61d29209 | 2, both the test's own |
| Crash points | 30 programs, every eighth write: 257 crashes | 3b2d60a1 | None |
| Breaches | 50, twice | c8cc6123 and 931f47e3 | The same 2, both the test's own |
| Mutants | 94: 28 refusals by program, 47 by breach, and 19 mechanisms | 61d29209 and d89ed9f4, in parts | None |

Of those 419 illegal programs, 200 were refused. Every write was swept for only six programs of one shape, 420 crashes in all, and on an unfinished
adapter. None failed. About 1,000 legal and 370 illegal seeds ran while the adapter was being written.

## What they cannot see

- **Statements that nobody thought of.** The order is drawn, but the words are a list. Within a batch nothing is inserted at random: the breaches stand there.
- **Ranks that run different code**, but for a verdict that only rank 0 runs. If only rank 0 leaves the epochs by `break`, the others wait for it for ever.
- **Refusals of bad arguments, of old jobs, of Lightning and of `torch.distributed`**, and some others, have no mutant. `mutants --untried` lists them.
  Their tests are in `tests/python/adapter`.
- **Two drawn faults in one program**, but for the second kill of a crash point, whose place is drawn and not swept. Faults of servers and links are the
  simulator's and the audit's.
- **Values outside lockstep**, the loss scale, a real `StatefulDataLoader`, devices, serving and size, as before.

## 700 more legal seeds

Seeds 1000 to 1699 ran at 74ef91bd, and three failed, all with a rollback.

| seed | what happened | outcome |
|---|---|---|
| 1650 | A worker that had taken no step of a pass ended well on the weights from before it. Only a worker's own steps stood for a finished loop. Silent | The pass's count of saved items now stands for it too |
| 1311 | A rollback amid a verdict with an edit was blamed on another worker | It raises `RolledBack` |
| 1184 | After a rollback in a loop over batches with no name, one rank waited for the other | Open, and not traced |
