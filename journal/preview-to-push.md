# From preview to push

## The problem

With previews a clock is a chain: the preview comes, the worker computes and pushes, and the servers make the next preview. Whatever else the worker does between
preview and push lengthens every clock, and whatever it does between push and preview is free while it has a core. In the race at size a step took 31 ms alone and 45 in the fleet.
[Earlier work](step-cpu.md) on this was made for the old adapter.

The floor is a few passes over a 2 MB tower and 0.85 MB of rows, at about 0.3 ms for each pass over a tower that is in no cache: 2 ms or so.

## How it was measured

The race's DCN with batches of 512, previews, early rows and 8-bit steps, in a host group, on 32 shards of one replica in memory. Single changes were timed as workers of one job that
were pinned to one core of a busy machine. A step takes 74 ms of CPU there, nearly twice what it does on a quiet one. Each of those figures is the median of 50 steps in one run.

## What each change gained

| Change | ms on the busy core |
|---|---|
| The library takes each gradient by its address, and scales it as it copies (`PushOptions::factors`). NumPy had first multiplied all into one new array, and lent that. Requests are built without NumPy | 1.7 |
| Rows get their ids' shape before autograd sees them, which saves a view and a node for each table | Nothing that this run could show. The earlier work found 0.25 |
| The next batch's ids are made, and the weights compared with the last read, before the read waits and not after | 0.5 or more leave the chain. So does a script's own loading, if its `prefetch=` function does that |
| Previews and early rows look keys up without numbering them, and narrow rows are copied without a call | Not timed alone. See [many-ids.md](many-ids.md) |

All together, with 8 workers on a quiet machine of 32 cores, in three runs in turn:

| ms | before | after |
|---|---|---|
| The script's CPU outside the tower's forward and backward | 10.6, 9.8, 10.2 | 8.2, 8.0, 8.4 |
| Of that, in `step()` | 5.0, 4.6, 4.8 | 3.5, 3.4, 3.6 |
| A clock | 59, 55, 58 | 51, 47, 55 |

## What went wrong

**Looking ahead sooner changed the order of a script's calls.** The race kept its last two batches in a cache, and the new order pushed each out just before its use, so it drew every batch twice.
And a script may take its cursor from its iterator as it gets a batch, which would then have been one batch too far. No test showed either. We found both while writing the docs. So only a pass,
or a loader that loads ahead anyway, is looked into before the read.

**The row cache did not know of the factors.** It adds a worker's own pushes to cached rows of additive tables, and showed them unscaled. A review found that, and such rows are now fetched again. The adapter never uses that cache.

**We expected the work for each table to matter most**, and meant to move it into one call of the library. But ids were already made distinct, gathered and summed there, in one read and one push. Of 3,600 calls in a step,
no function of the adapter's own takes over 0.25 ms, apart from those that copy or compare. The 26th turn of a loop is cheap, and the first costs its cache misses.

## What is left

We are at four times the floor. Of the 8 ms, the library takes about 3 and PyTorch's `cat` of the rows 0.4. The checks for changed weights and gradients take 0.8, and loading the tower 0.5. The rest is the interpreter.
In `backward()`, copies of the gradients take 0.65 more. A digest in place of the gradient's copy might save 0.5, but needs a second path for devices, and a copy all the same with `accumulate`.
A host's aggregator spends another 30 ms of a busy core a clock in other threads, for only three workers.

## Starting 260 tables

Each table took three commits in turn, since the adapter gave every one's rows as an iterator. A table whose rows are one piece now takes one: 288 commits for the model where there were 808, and 2.1 s against 3.7, the second under a profiler.
A table with no starting rows still takes two. With one, a worker could not take over a table that another had left half loaded, and would wait for it. Declaring them all at once needs a new call of the library, and was not built.

## Ids that `forward()` hashes

They still cost a read for each module: 22 to 24 ms of CPU a step for 26 embeddings, against 11 to 12 with `% num_embeddings`, and 10 with the same hash before one collection. None of these was built:

| Option | Why not |
|---|---|
| Record the integer operators of one call under a dispatch mode, and replay them | `torch.compile` skips frames under such a mode, and Ctrl-C in the call runs no hook that would end it |
| Solve for `(a * x + b) % n` | It misses every hash that overflows or shifts, which is most |
| Hand out empty rows, and fill all at their first use | A wrong forecast costs only time, but a use that escaped the trap would give wrong values. Bags use their rows at once |
