# How a shard stores and sums rows

Timings are from `model_benchmark` on one thread of a 32-core EPYC VM, which other work kept at a load
of 7 to over 200. Ranges are the best and worst of three runs, with the options run in turn. Differences
under about 15% mean little.

## The problem

The target shard sums 5.8 million rows of width 64 a second, and reads as many, on 4 cores that also
run the network. It must take a snapshot without a pause, grow without a pause, and keep a row of
width 16 within 1.3 times its 64 bytes. That leaves 19 bytes for the key and the index.

## Layout

Rows and their keys lie in pages of 64 KB, in the order they came. The index holds only
a slot and one byte of hash, 12 to a cache line. Keeping keys in the index would save a cache miss,
but by arithmetic it needs a load of over 0.7 at all times, and a snapshot would have to freeze the
index too. That one was not built. Freezing a 4 GB shard copies its page list in 4 to 5 ms.

The index has 256 stripes. With equal sizes they would all fill in the same round, which is one big
rehash again, so their sizes are spread over one step of growth.

## Memory: the count was right and the process was not

`Shard::bytes()` was under 1.3 from the first version (22b67df). Resident memory was not:

| Version | 5M rows | 50M rows |
|---|---|---|
| Pages from the buffer pool, each index stripe one array | 1.46 | 1.34 |
| Pages from an arena | 1.49 | 1.28 |
| And the index in chunks of 1 KB, which growth keeps (4c1c60a) | 1.27 | 1.26 |

The first guess was the gaps that aligning each page to 4 KB leaves. That explained the large table
but not the small one. The rest went when growing a stripe stopped freeing its old array, whose hole
was too small for any later stripe.

## Huge pages

The arena first asked for huge pages (adf1e15). On a 4 GB shard:

| | Read, ns a row | Rebuild from an image, s |
|---|---|---|
| Huge pages | 41-50 | 8.0-16.1 (3.0 once, in an earlier run) |
| Ordinary pages, chosen then | 48-57 | 5.1-5.8 |

A profile of a growing table showed 41% of the time in the kernel's clearing of fresh huge pages. That may be
peculiar to this VM, but a replica that is slow to rebuild costs more than a few nanoseconds a row.
[The disk later changed our minds](huge-pages.md).

## Slot handles: not worth a protocol

A read could return each row's slot, so that the push needs no lookup. A trial (4c1c60a,
`slot_handles.cc`) summed whole rounds each way. It left out what handles would cost: checking them
after a failover or an expiry, and sorting on the worker. In ns a row:

| Sum by | SPARSE | SMALL | CUSTOMER |
|---|---|---|---|
| Keys, `absl::flat_hash_map`, no prefetching | 83-91 | 14 | 47-60 |
| Keys, the table's own index (an earlier sitting) | 59-61 | 25-26 | 32-34 |
| **Keys, `KeyNumbering`** | 42-45 | 7-9 | 26 |
| Handles | 48-52 | 5-6 | 24-25 |
| Handles, sorted | 27-34 | 6-8 | 22-25 |

Reusing the table's index for sums was a mistake: on SMALL it lost to a plain hash map. About half of
a round's keys are new, and it branches on that several times a key. `KeyNumbering` spends memory to
avoid the branch, and with it handles gain about 3 ns a row on the target shard, or 2% of a core. Only sorted
handles on a large table gain much, and they tie a push to the replica that served the read.

## Repeated keys

In a batch of 20,000 Zipf keys, sending each key once cut one shard's rows from about 6,900 to 2,100,
in both directions. It costs the worker about 5 ns a key to push and 3 to read. Distinct keys would pay that
for nothing, so the first 128 keys decide. A first version on the table's index cost 22 and 15 ns.

## Kernels

They are plain loops, compiled for AVX-512, AVX2 and SSE2, and a test pins the bits; it passed with
each of the three. Saturating by comparing floats compiled to chains of masks. Clamping the bits as
integers took Adagrad at width 64 from 113-124 to 75-79 ns a row.

Streaming stores in the dense split, with 16 processes at once, gave 3.7-4.3 ms against 4.1-5.1. That
was a quick edit and was not kept: it needs code for one CPU family, and the socket then finds nothing
in the cache, which the trial did not measure.

## Ten times the data

We first reported 44 times as long to sum and 20 to read. The sum's figure was partly the benchmark's fault: on the large
load it timed half a round, the half with the new keys, and the first page faults with it. Timing whole rounds gives 13.
The small load's sum also rose, from 25 to 44 ns a row; we did not look for the cause.

The VM has no hardware counters, so callgrind counted instructions: 10.5 times for the sum and 9.9 for the read.
We then expected the cost of a row to level off once nothing fits the cache, and added `UNCACHED` to show it. It did
not: it rose about threefold again. In that profile `RowMap::Find` was 59% of a read. Putting the index in huge
pages (83f1ddf) took that read from 187 to 98 ns a row, and filling 50 million rows from 397 to 334, though its longest round
went from 22 to 41 ms (one run each). The sum's page faults come from `BlockPool`, which returns blocks to the system once
512 MB are idle. That is not mended. [The figures](figures-up-to-0.9.0.md#ten-times-the-data).

## Where it stands

The target shard's checks, sums, updates and reads add up to about half a core. At width 1 an update takes 44 ns a
row, since it pays for several calls on each row.

## A dropped table's memory

A server that dropped a table of 1 GB kept all of it. Its pages went to the pool of idle buffers, which gives back a surplus only when another large buffer is freed, and always keeps 512 MB.
Our first fix released them from that same path, and changed nothing: small steps never use the pool. Now a table tells the pool of its size when it goes, and the server's
main thread gives that much back five seconds later. The wait lets a rollback reuse the pages.
