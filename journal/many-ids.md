# Steps of many ids, from Python

## The problem

A step of MLPerf's DCN-v2 has 1.5 million ids, of which 390,000 are distinct: 25 MB of narrow rows, beside a tower of 14.5 MB. Sixteen Python workers on one machine had reached 26% goodput with it, or 33% in memory,
while two thirds of the cores idled. The aim was 90%. With 333 ms of compute, that leaves 37 ms a step for all else, and asks for 1.7 GB of pushes a second, three times over.

## What holds it back

`benchmarks/many_ids.py` ran on a quiet machine of 32 cores, with three replicas. Each worker cycles through five sets of ids, which it has drawn beforehand, and a sleep stands for its compute. A run times 6 to 16 steps. Nothing checks the answers or the loss.

| The tower | Rows | Shards | Durability | Goodput in three runs, % | Script's CPU, ms |
|---|---|---|---|---|---|
| committed | in the step | 2 | disk | 41, 39, 40 | 30 |
| committed | in the step | 2 | memory | 51, 50, 51 | 30 |
| preview | early | 2 | memory | 52, 51, 53 | 100 |
| preview | early | 4 | memory | 55, 56, 57 | 101 |
| preview, in a host group | early | 4 | memory | 60, 58, 58 | 90 |
| preview, in a host group | early | 4 | disk | 50, 57, 52 | 117 |
| early | early | 4 | memory | 86, 88, 86 | 39 |
| early, in a host group | early | 4 | disk | 48, 55, 59 | 48 |
| preview, through the PyTorch adapter | early | 4 | memory | 37, 37, 39 | 397 |

**The cores idle because a clock is a chain, and not because of Python.** The interpreter has under 1% of a worker's CPU, and no thread of a server was busy for over a third of the time. A read of a tower waits for its wave,
so all workers push at once, the servers sum and apply while the workers wait, and all workers read at once.

**A preview hardly shortens that chain here.** Its hint is the tower and up to a quarter of the rows, so half of the step. And the worker must sort hot rows from cold and refresh them, which are more passes over memory.
That work took 52 ms when 4 workers ran on a busy machine, and 100 when 16 did on the quiet one. So we take the memory's bandwidth for the limit, though we did not measure it.

**Without the wait, what is left is the worker's own copying**, and the job comes near the aim. But the tower is then a clock or two old, which the bound allows and which [costs loss](fast-lane.md). On one disk the same load does no better than with previews.
So 90% with a fresh tower was missed, and by far.

## What was changed

Previews and early rows had numbered every key of the step to find a few among them. They now only look keys up, and copy narrow rows without calling `memmove`. The adapter no longer [joins its gradients](preview-to-push.md) before a push.
In runs in turn with the above, the fourth row had been 54, 55 and 54% with 112 ms of CPU, and the last 32, 33 and 34% with 494 ms.

## Tried, and not in the release

Three changes aimed at the adapter's CPU, each on top of the one before. Two workers ran `many_ids.py --api torch` on 2 shards in memory, for 8 timed steps, three times in turn.
The machine's 32 cores had a load of 250 to 520, so only CPU time means anything, and a gain under 20 ms would not show. Goodput was not measured on a quiet machine.

| Change | The script's CPU for a step, ms |
|---|---|
| None | 266, 279, 259 |
| A summed bag pushes its one gradient, which the library adds to each key's sum | 239, 220, 213 |
| Repeating keys are numbered in a table a quarter as large, which grows | 214, 235, 218 |
| A preview's row is widened once, and copied for its repeats | 260, 220, 214 |

The first saves about a sixth, and is worth finishing. It needs no backward of our own: the gradient of `rows.sum(1)` has a stride of 0, so the adapter can see that a bag's rows share it,
and need not copy it into 96 MB of fresh pages. It does nothing for bags with offsets, weights or padding. Its tests passed too late for the release.

The other two showed no gain, in a profile either. Probing took as long in the smaller table, and the copies cost about what the decoder saved.
A step's 1.5 million ids are still numbered for its prefetch, for the search of its own last step and for its push. Doing that once would save more.

## Not built

The adapter gives a bag a row for each of its ids, which is 96 MB a step, and a gradient as large. Pooling from the distinct rows would move a quarter of that. For the largest table, `embedding_bag` over distinct rows takes 4 ms forward,
but PyTorch's backward takes 46 on a CPU, which is about what it would save. So it pays only with a backward of our own, or on a GPU, where it would also save three quarters of the copies to the device. That is the next thing to try.

## Distinct rows, in the new adapter

The adapter was then rewritten, and had none of the Python changes above. It now does what the last section proposed.

In a table with over 65,536 floats to look up, the library numbers the ids, and only the distinct rows are read, moved to a device and pushed. A bag of sums or means is pooled from those by `embedding_bag`. Its backward on a CPU is ours, and adds each bag's
gradient straight into the distinct rows. Bags with padding, weights or `max` still get a row for each id, but from the distinct ones. So the prefetch, the search of the worker's own last step, the preview and the push each handle 390,000 keys, and not 1.5 million.

Three runs in turn on a quiet machine of 32 cores, with the same library, and 2 shards of 3 replicas on one disk. A run times 8 steps, or 30 of the smaller ones. A sleep stands for the compute, and nothing checks the loss.

| | goodput before, % | after | script's CPU before, ms | after |
|---|---|---|---|---|
| 16 workers, previews and early rows | 28, 28, 27 | 38, 39, 34 | 546, 498, 585 | 256, 238, 283 |
| 16 workers, exact | 22, 18, 26 | 30, 25, 32 | 402, 416, 424 | 192, 157, 191 |
| 8 workers, 50 ms and 15 MB, previews and early rows | 18, 17, 18 | 20, 19, 23 | 74, 81, 82 | 63, 64, 50 |

That includes [the adapter's other changes](adapter-copies.md). These three were timed alone, on a busy machine:

| Change | ms of CPU |
|---|---|
| Ids that were numbered for the prefetch are not numbered again for the read | About 31 of a step, by the profile |
| The numbering starts with a table for a third of the ids, and grows | 15.1 to 10.6 for 700,000 ids |
| Rows are summed in pieces of 8 floats, and asked for further ahead | 13.0 to 5.3, likewise |

**What limits each load.** One run of each, after the change:

| | goodput, % | a step, ms | script's CPU, ms |
|---|---|---|---|
| 16 workers, exact, from NumPy with distinct ids | 26 | 1,269 | 37 |
| 16 workers, previews, 8 shards | 40 | 831 | 204 |
| 16 workers, previews, 4 shards in memory | 43 | 774 | 217 |
| 8 workers, exact | 26 | 189 | 33 |
| 8 workers, exact, from NumPy | 30 | 167 | 9 |
| 8 workers, previews, 4 shards in memory | 27 | 183 | 45 |

**Exact steps are no longer limited by Python.** NumPy's workers spend a fifth to a quarter of the adapter's CPU, and are no faster or hardly so. They wait for the servers to sum, copy, write and apply a clock's 640 or 120 MB, which then stand idle while all compute.
That is not mended. With previews the worker's own CPU is still a third to a half of what a step loses. **The smaller steps are slower with previews than without,** on one machine: they cost the worker twice the CPU, and shorten no link.
