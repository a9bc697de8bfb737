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

Seven refusals gave no wrong number in their program once they were removed: for example, a second run's `Pass` was then simply trained again. They
guard against what the script may have *meant*, which no replay knows. Their programs say `must_be_refused`, so those mutants only show that the refusal
is tested. The same holds for most breaches.

## Cost

A small program took 1.4 s of CPU. A quarter of a second of it went into forking a process with PyTorch loaded, only to ask that a server die with its
parent. `setpriv` does that with no copy. A small program has about 70 writes, so all crash points of 30 programs take over an hour of one core. CI takes
every eighth, from an offset that differs by program.

## What they found

FOUND

## Where the test was wrong

- `paceline lr` counts from a clock that it reports. After a kill, that may be a step later than the next run's first.
- I took `limit=N` for N whole batches' items. It is N steps, and a short one counts.
- I carried the fraction of a round that a limit leaves into whatever loop came next. It waits for the next loop over the same pass. The contract leaves
  the rounding open, and both are the same in every launch.
- With `resume=False`, a second loop over a shared loader begins again, as in PyTorch. I had expected it to go on.
- Ranks do not await a dead one at the end of a source that resumes itself, so a verdict may lack that rank's batches. Nothing is promised of such a
  source. With several ranks it is now drawn only where nobody dies.
- Thirteen of the first 26 mutants of refusals survived. Most kills came before the first step was saved, since I had counted points, and a loop's
  beginning has many.

## The runs

RUNS

## What they cannot see

- **Statements that nobody thought of.** The order is drawn, but the words are a list. Within a batch nothing is inserted at random: the breaches stand there.
- **Ranks that run different code**, but for a verdict that only rank 0 runs. If only rank 0 leaves the epochs by `break`, the others wait for it for ever.
- **Refusals of bad arguments, of old jobs, of Lightning and of `torch.distributed`**, and some others, have no mutant. `mutants --untried` lists them.
  Their tests are in `tests/python/adapter`.
- **Two drawn faults in one program**, but for the second kill of a crash point, whose place is drawn and not swept. Faults of servers and links are the
  simulator's and the audit's.
- **Values outside lockstep**, the loss scale, a real `StatefulDataLoader`, devices, serving and size, as before.
