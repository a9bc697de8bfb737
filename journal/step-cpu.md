# A worker's CPU for a step

*This was measured at commit 9320f38. Its changes to previews, hints and sums are in 0.8.0. Those to the PyTorch adapter were never released.*

## The problem

In [the race](fair-race.md) the trainers' cores are the cap. The DLRM's tower takes 28.5 ms at a batch of 512, and the
loop's thread took 41 to 43, so each millisecond between them is about 2% of the result. The bytes explain little of
that: a few copies of a 2 MB tower and of 13,000 rows take about 2 ms.

## How it was measured

The machine was a virtual one with 32 cores, at a load of 45 to 180, where one process's CPU time moves by a tenth
from run to run. That hid every change at first. What worked was to make each version of the package a worker of
**the same job, all pinned to one core**, and to compare the medians of their threads' CPU time. Two copies of one
version then agree within 0.1 ms. The job has six shards, one replica in memory and previews.

"Overhead" below is the loop's CPU outside the tower's forward and backward passes. It includes the loop's own
making of the batch and its `torch.cat` of the rows, about 0.7 ms together.

## Where the time went

| Guess | What we found |
|---|---|
| Page faults, and malloc giving memory back | 2 to 20 faults a step. Wrong |
| The garbage collector | Under 0.01 ms a step. Wrong |
| The scheduler | 0.04 ms for `step()`, and 0.4 for following it. Small |
| The adapter leaves the tower slower | The tower is up to 5 ms slower in the loop, but as slow in plain PyTorch after a sleep of 20 ms. That is the price of waiting at all |
| A few hot functions | There are none. A step made 3,900 calls, and most of its 500 functions run once |

The compute empties every cache, so a function costs its first misses, and not its instructions. The batch's three
`astype` and three `from_numpy` take 0.13 ms. So a NumPy call on 42 numbers is slower here than a loop in Python, and
a tensor over 30 KB costs more to make than to copy. Removing a call also gains only about half of its time in a
profile, since the next user of the same code then takes the misses.

## What each change gained

Milliseconds of the DLRM's overhead, which was 10 to 12.

| Change | Gain |
|---|---|
| A preview's tower is widened straight into place, where it was copied three times. The hints' sightings are prefetched. Rows are searched in step with each other (3d31553) | 0.2 |
| Requests are built without NumPy, gradients' versions are read past the clipping watch, and the edit check tries `memcmp` first (682d840) | 1.1 |
| Rows get their ids' shape before autograd tracks them, which removes a view and a node for each table (884512a) | 0.25 |
| A preview's rows are found by hash (0a6e742). Timed alone, for 400 hot rows a table: a search for each key 0.65, searches in step 0.49, a hash 0.36 | 0.13 |
| The library multiplies gradients by the count of examples as it copies them, and parameters are loaded and compared by address, with no array or tensor for each (5b8f9c0) | 0.6 |
| The tables of a call are looked up once for a loop (04f08dd) | 0.2 |

The edit check is as strong as before. It still reads every byte of every trained parameter, and a parameter whose
bytes, shape, type or layout differ goes on to the comparison of values.

All together, in three runs of each model:

| Model | Overhead before | Overhead after |
|---|---|---|
| DLRM | 8.5, 11.0, 9.9 | 7.0, 8.9, 8.0 |
| DCN | 10.5, 11.5, 13.5 | 8.5, 9.0, 10.7 |
| DIN | 9.3, 11.6, 9.1 | 7.3, 8.9, 7.2 |
| MaskNet | 11.1, 10.9, 11.4 | 8.9, 8.6, 9.1 |

That is a fifth of the overhead and 3 to 5% of a step. It is far from the floor.

In a host group of eight, each shard's sum of 3 MB was split among the aggregator's twelve threads, though the shards'
sums already run side by side. Only sums of 16 MB are split now (3d31553). The aggregator's threads took 47 ms a clock
before and 34 after, but in one run each, between which the workers' own time fell by as much. So that gain is not
established. Adding four dense runs in one loop takes 1.0 ms for eight towers, against 1.6 for one run at a time.
Smaller tiles and prefetching gained half of that at best.

## What failed, or was not kept

| Attempt | Result |
|---|---|
| Searching in step with `? :` for the move | The compiler made a branch of it, and it took 0.65 ms against 0.35 before. A mask mended that |
| Skipping PyTorch's wrapper of `step()` when no hook or profiler is there (in 884512a) | It gains 0.3 ms, but needs five of PyTorch's private names, and a new kind of hook would be skipped in silence. Removed in 72cbbe2 |
| Keeping the scratch memory of routing out of the host group's arena | Nothing |
| Dropping a whole check, to see what a cheaper one could gain | The edit check 0.6, the clipping watch 0.3, comparing the optimizer's options 0.2, looking for aliases 0.1. None would repay a second path |

## What is left

Of about 8 ms, the interpreter takes 3.5, in a build of Python without profile-guided optimisation. The library and
its system calls take 2.5 to 3, and the rest is copies and PyTorch. Only a loop that enters Python far less often would
come near 2 ms, and that means an extension built against each release of PyTorch.

Two passes could still go, at about 0.25 ms a step each. The library checks scaled gradients in a pass of its own, and
a host sums each tower twice, once as a hint and once as a step.

Huge pages for the whole process gained more than any change above. With its heap collapsed into them, a step took
36.1 and 36.4 ms against 38.5 and 38.0: 1.4 less in the tower, and 0.8 less around it. That is the host's setting
(`transparent_hugepage`), and no library should impose it. It would help any system's workers, so a race must give it
to all or to none.
