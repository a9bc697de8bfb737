# Feeding a GPU, and what flat buffers can give a CPU

**No GPU has run any of this.** None was at hand. Figures are CPU times of the script's thread on a busy Xeon, unless they say otherwise.

## The problem

With a batch of 16,384, 26 tables of width 64 and a tower of 18 MB, the host took 147 ms for a step whose bytes need 5 on the bus. [Distinct rows](many-ids.md) had since cut the bytes to 44 MB each way.
But the host still numbered 426,000 ids, joined all tensors in fresh pageable memory, and moved every row once more on its way in and out. The aim was 20 ms. For the race's DCN on a CPU, it was half of [the adapter's 11 ms](adapter-copies.md).

## What was built

| Change | What it gains by itself, ms at that size |
|---|---|
| Distinct keys come shard by shard, so an exact answer arrives in place | The library's read: 7.3, 7.1, 7.1 to 2.0, 2.1, 2.1. Numbering rises from 4.9 to 6.1, and the push stays at 10 |
| A device scales its gradients, and the library borrows the memory that they arrive in | The library's push: 10.9, 9.8, 9.9 to 6.5, 6.2, 5.9, with the CPU playing the device. What is left checks each value |
| A GPU numbers all tables' ids at once, by two sorts. The host then orders only the distinct quarter | Not timed. It replaces most of the 6.1 |
| Copies to and from a GPU go through pinned memory, which PyTorch keeps and guards with events | Not timed |
| Small tensors are compared as one, and long waits sleep where PyTorch's spin | Not timed |

On a CPU only the first applies, and a whole step hardly shows it. That step took 175, 150, 147, 169, 150 and 136 ms before, and 154, 135, 138, 156, 150 and 149 after.
With 1.5 million ids in bags, exact steps went from 116 to 129 ms to 113 to 116. With previews they went from 146 to 173 to 153 to 166, so they gain nothing, and may lose a few.

**By these parts, a GPU's host would need about 28 ms on this machine,** so 20 is probably missed: 2 for the read, 6 for the push, 5 to 9 to copy the read into pinned memory, 7 for ids, and 5 for numbering and Python.
The next steps are to let the library answer into pinned memory, and to keep ids on the device from the cut to the comparison.

The sorts and the borrowed push are tested on the CPU and on PyTorch's `lazy` device. The pinned copies were rehearsed only with pinning off. `tests/python/adapter/test_gpu_*.py` and `benchmarks/gpu_pace.py` wait for a GPU.

## Not built

| Idea | Why not |
|---|---|
| One wait for the device in a step | Each call of an embedding must know that its ids are the foretold ones. A tensor's address and version miss a write through `.data`, and a check at `step()` comes after the script has used wrong rows. So each call still copies its ids. A collection is one call |
| A thread that reads a step ahead, on its own stream | A worker has one open step. Reading the next one's values in this one hides the gradient's age from the servers, and a lone worker would no longer equal PyTorch. Rows already come early within the bound. A stream alone would hide 2 ms of the bus |
| Sorting keys by their hash, which needs no count of shards | It is a whole sort where one pass does |
| `_foreach_mul` for the scaling | With `lazy` and host tensors in one list it gave a tensor with no memory, and the push crashed |

## The race's step did not get cheaper

Old and new, as workers of one job on one core, took 13.9 and 13.9 ms outside the tower with a collection, and 13.5 to 13.9 and 13.6 to 13.7 with 26 embeddings. That is with 16 and 6 shards, a host group, previews, early rows and 4 bits.

To bound what flat buffers could give, we made the *model* flat: one table and one dense tensor, with the same bytes. **That took 9.2 ms, so even no cost for each tensor at all would save a third, and not a half.**
Some of that third is the script's own split and the library's sections, which no adapter can join.

| Where the time goes, with 16 to 32 shards | ms |
|---|---|
| The library's push: routing and the checked copy 1.4, sorting out the hot rows 0.7 | 2.4 |
| Its read: refreshing hot rows 0.4, widening the tower 0.4, early rows 0.3 | 1.4 |
| Copying the tower into the parameters, and comparing it before the push | 1.3 |
| The interpreter, in several hundred functions, most of which run once on cold caches | 6.7 |

These come from two profiles, and leave out `malloc` and PyTorch's own calls. With cold caches, `_foreach_copy_` loads the tower in 0.31 ms where a loop takes 0.39, which no whole step shows. `memmove` takes 0.26, but would be a second path.
Joining the rows' 26 gradients takes 0.29 where cloning each takes 0.30, and was dropped. Numbering small tables too would by estimate cost what it saves.

## The race with 24 workers

DCN with `KLShampoo` and default settings, on one quiet machine of 32 EPYC cores, at eea34528. The aim was 1.15 times the rival's speed, and **it was missed.**

| Seed | Seconds to the target | The rival's | Speed-up | Final loss | The rival's | Thousand examples/s | The rival's |
|---|---|---|---|---|---|---|---|
| 61 | 39.0 | 38.9 | 1.00 | 0.4902 | 0.4906 | 181 | 174 |
| 62 | 36.4 | 37.1 | 1.02 | 0.4881 | 0.4877 | 180 | 190 |
| 63 | 40.1 | 35.4 | 0.88 | 0.4880 | 0.4877 | 174 | 181 |

Our workers compute for 63% of the time, and wait to read for 21%. Reads, pushes and the loop take 8% in CPU, so halving that would give 1.04 times the pace.
The job's status gives 14% to the quorum and 9% to the transfer: half of the workers have computed 40 ms before the ninth in ten, and wait for it. So it is the wait that must go.

## Many ids, again

One run each of `benchmarks/many_ids.py` on that machine, with three replicas on one disk. A sleep stands for the compute.

| | Goodput, % | A step, ms | The script's CPU, ms |
|---|---|---|---|
| 16 workers, previews and early rows | 40 | 840 | 211 |
| 16 workers, exact | 25 | 1,345 | 136 |
| 8 workers, 50 ms and 15 MB, previews and early rows | 24 | 210 | 52 |
| 8 workers, exact | 29 | 171 | 29 |

That is within [the earlier runs'](many-ids.md) spread, or near it. An exact step loses a second, of which the script's CPU is a seventh, and waits for the servers. The smaller steps are still slower with previews on one machine.
