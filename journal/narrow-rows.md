# Narrow rows

## The problem

At full size the links were full both ways, with 105 MB a clock for each host. Cold rows were four fifths of that: 74 bytes each up, and 128 down. [Rounding](rounding.md) was also off by default.
An earlier study had found 2 bits free at width 64, but on a log where never training the cold rows cost only 0.5%.

## How the loss was measured

One process imitates 96 workers for a whole pass of 160 clocks, with the race's models and settings. The teacher's weight on ids beyond each table's first 250 is 2.5 times the race's.
Never training the cold rows then costs 2.2 to 4.5%. Each figure is the change in final loss against exact values on the same seed, in percent, with its 95% interval and the number of seeds.
Hot rows keep 8 bits in sums and reads. Seeds differ by about 0.1% here, and the DLRM's by 0.2%, so only means across models say much.

| rows' optimizer | model, width | all in 8 | reads in 4 | sums and deltas in 4 | all three in 4 | sums and reads in 2 |
|---|---|---|---|---|---|---|
| Adagrad | DCN, 16 | | | | +0.02 ± 0.08 (5) | |
| Adagrad | DLRM, 64 | | | | -0.06 ± 0.13 (5) | -0.06 ± 0.26 (5) |
| Whitened | DCN, 16 | +0.02 ± 0.16 (4) | 0.00 ± 0.11 (4) | | +0.10 ± 0.15 (4) | +0.26, +0.29 |
| Whitened, † | DCN, 16 | +0.01 ± 0.12 (4) | | +0.11 ± 0.15 (4) | +0.12 ± 0.12 (4) | |
| Whitened, † | DIN, 16 | +0.02 ± 0.22 (4) | | +0.02 ± 0.18 (4) | +0.12 ± 0.16 (4) | |
| Whitened, † | DLRM, 16 | -0.05 ± 0.39 (4) | | +0.08 ± 0.25 (4) | -0.01 ± 0.17 (4) | |
| Whitened, † | MaskNet, 16 | -0.02 ± 0.13 (4) | | -0.04 ± 0.04 (4) | +0.06 ± 0.16 (4) | |
| Whitened, † | DLRM, 64 | | | | +0.06 ± 0.21 (4) | +0.08 ± 0.79 (3) |
| Whitened, † | DIN, 64 | | | | **+0.35 ± 0.18** (3) | **+0.64 ± 0.61** (3) |

† is the race's own imitation, with the product's two rounds of rotation, and with towers pushed in 8 bits wherever rows' sums have fewer than 8. The other lines come from a quicker one, with one round and exact towers.

**The wrong guess was that 4 bits are free under any optimizer.** A table's gradients lie mostly in a few directions. A rotation spreads its error over all of them, and whitening then enlarges the weak ones, where the error is most of what there is.
Reads pass through no optimizer, and cost nothing that we can see. So `auto` pushes a whitened table in 8 bits. Whitening each section before its rotation should cure that, but costs two products with a matrix for each row, and the matrix's bytes. It was not built.

Hot rows' sums and reads in 4 bits cost DCN another 0.07% in two seeds. Their deltas cost nothing in the same two. So hot rows keep 8 bits wherever a preview already carries them apart, and a delta is in 4 throughout. That needs no mark for each row.
Without previews nobody knows which rows are hot, and `auto` keeps 8.

The real data is MovieLens 100k: is a rating 4 or more, from eight fields, in one pass of 160 steps under Adagrad. It ran through a real cluster, with every row narrow, and eight paired seeds. Untrained rows cost 16 to 19%.

| width | 8 | 4 | 2 |
|---|---|---|---|
| 16 | +0.01 ± 0.04 | +0.03 ± 0.05 | |
| 64 | +0.04 ± 0.05 | +0.06 ± 0.10 | **+0.37 ± 0.12** |

So **2 bits are not a default.** `bits=2` is there for a job whose links are still full, and narrower rows than 64 then take 4.

A real fleet of 24 workers then ran all the defaults together against `exact=True`, on five seeds: DCN +0.04 ± 0.15, MaskNet -0.12 ± 0.14, DIN -1.0 ± 2.4 and the DLRM +0.09 ± 0.98. At width 64 it was -0.23 ± 0.31.
All those tables are whitened. **Pushes in 4 bits under plain Adagrad have no verdict from a fleet,** since its exact runs filled their disks. That default rests on the imitation and on MovieLens.
Later, five real workers on one busy machine ran `bits=4` under Adagrad against `exact=True`, for 200 clocks on seeds 41 to 45. That was before hot rows were picked by their counts.
DCN at width 16 passed the gate, with +0.07 ± 0.06 and 21 bursts against 37. **The DLRM at width 64 failed it,** with +0.08 ± 0.63 and 60 bursts against 50.
A clock there has 5,120 examples, so most of those bursts are probably the labels' noise, and the interval is four times the gate. So wide rows still have no verdict that can be trusted.
What has not passed is no default, so `auto` now pushes in 8 bits under Adagrad too, as under every other optimizer.
No other optimizer was measured in 4 bits, so `auto` pushes their rows in 8.

## The rows' encoding

It is EDEN: a random rotation, even levels, and a scale that makes the error perpendicular to the row. The error is 0.10 of a row's length in 4 bits, and 0.36 in 2.

| choice | why |
|---|---|
| Two rounds of signs and transform, not one | After one, a row with one large value is flat, so its small values always round the same way. After two, the worst bias that we could make is under a fifth of the error at width 64, and two fifths at 16 |
| Even levels, not Lloyd's | They cost 1% more variance in 2 bits, and a fifth more in 4. But decoding is then in whole numbers below 2^13, times a bfloat16, and so exact on any processor |
| Not a dither that the decoder subtracts | It has no bias at all, and is as good in 4 bits. In 2 it has twice the variance (derived), and one formula is enough |
| A scale for each 64 values | Two more bytes for each, but one kernel serves any width, and an uneven wide row loses little |
| Signs from the section's seed and the row's offset | A sum takes rows by their address, in any order |

A rotation does harm where 8 bits do none. A masked column gets noise, which Adagrad would enlarge to full steps, and so does one that is far smaller than the others. Gates that all start at 1 would drown in a tenth of themselves.
So 64 rows of each table's part are sampled, and such a part keeps 8 bits. A scale for each column would have kept the bytes, but a rare large value in a small column would then ruin its row.

## Towers

The plan was 8 bits with a scale for each row and column of a block. But only Shampoo's tables know their shape. Floats of 8 bits need none: a value keeps four significant bits while it is within 2^13 of the largest among its 64 neighbours.
That is 8.1 bits a value, with an error of about 3%, where whole numbers would have under 1%. In two seeds each it changed the loss by -0.05% on DCN and -0.24% on the DLRM at width 64.
Only pushes use it. Deltas, previews and reads keep 16 bits, since no other sum averages their errors out.

## Keys

Rows that are rounded are written anew anyway, so they are sorted on the way, and so are a host's rounded reads. Gaps are packed in blocks of 32 with one width. That costs 1.3 bits a key over the least, but suits ids that crowd, and needs no branch.
Hashes are sorted by the mix that chooses their shard, which saves another log2(shards) bits. One of 64 shards' 17,600 hashes takes 5.8 bytes, not 8, and a row number 1.8, not 3.

Exact rows are not sorted. It would cost 18 ns and a copy of each row, to save 1% of their bytes at width 64 and 3% at 16.

## Kernels

These are ns of one Xeon core for a row, in `model_benchmark`, on a machine with more threads than cores. Rounding in 8 bits or fewer includes the sort's 18. The roofline is a copy of the floats: 3 ns at width 16, in the cache, and 25 at 64.

| bits | bytes with a hash: width 16 | 64 | round: 16 | 64 | widen: 16 | 64 | add to a sum: 16 | 64 |
|---|---|---|---|---|---|---|---|---|
| 32 | 72 | 264 | | | | | 28 | 86 |
| 16 | 40 | 136 | 6 | 32 | 4 | 18 | 28 | 82 |
| 8 | 23.8 | 71.8 | 49 | 79 | 4 | 22 | 32 | 95 |
| 4 | 15.8 | 39.8 | 63 | 116 | 22 | 77 | 45 | 161 |
| 2 | 11.8 | 23.8 | 61 | 141 | 19 | 73 | 42 | 165 |

Packing a key takes 6 ns, and unpacking 3. For 64 values of a tower, 8 bits take 64 ns to round and 27 to add, where 16 take 21 and 17.

Rotated rows are bound by arithmetic and not by memory, at three times the copy. The two transforms alone are 768 additions for a row of 64, or 96 vector instructions.
Eight rows go through together, one in each lane, so the transform and the three sums over a row need no shuffle. In the cache, SSE2, AVX2 and AVX-512 encode in 175, 97 and 74 ns, and decode in 149, 60 and 62, all to the same bits.
Sixteen lanes took 52 and 42 ns. That is 1.3% of a full-size host's CPU, for a second copy of the kernel that only some machines would test, so it was not kept.

## What it gains

Three runs each under `auto`, in turn, on a quiet machine of 32 cores, just before and just after this work. Bytes are those that workers sent and got for each byte of float32 that was saved.

| | goodput before, % | after | bytes before | after | busiest link before, % | after |
|---|---|---|---|---|---|---|
| `quick` | 49, 50, 51 | 56, 56, 57 | 0.12, 0.11 | 0.08, 0.07 | 54 | 39 |
| `miniature` | 32, 30, 33 | 37, 36, 38 | 0.17, 0.34 | 0.12, 0.15 | 65 | 26 |
| `miniature`, `bits=2` | | 34, 35, 32 | | 0.09, 0.08 | | 21 |
| `scale-model` | 95, 96, 96 | 85, 86, 88 | 0.18, 0.36 | 0.11, 0.15 | 22 | 8 |
| `many-ids`, exact on loopback | 58, 63, 64 | 62, 62, 52 | | | | |

The comparison is unfair to the middle three. Afterwards five runs of `miniature` shared the machine with `scale-model`, and before only one did. That may be all of its fall, but we have not shown so.
In `quick`, which ran alone, a GB costs the workers 3.4 s of CPU and not 3.2, and the replicas 2.0 and not 2.1. The encodings were not run apart.

**`miniature` is no longer limited by its bytes, and misses its goal of 65%.** A read there waits 350 to 500 ms for its preview, and no less in 2 bits.
Half of a step's rows count as hot, since it has only 512 examples. A host's hint has 13,000 rows and a preview 11,500, which should take 83 ms each way. We did not find the rest.

| trial on `miniature` | goodput, % | wait for the preview, ms |
|---|---|---|
| Links ten times as quick | 57, 65, 62 | 140 to 160 |
| 4,800 examples a step, so fewer hot rows | 44, 42, 52 | 220 to 240 |
| Never fetching again the rows that a worker's own commit has changed, which is unsound | 38, 38, 38 | 480 to 520 |

The full size missed its goal too, with 670 steps a second in one short run with faults. Its step has `miniature`'s shape, so a host's hint should hold some 300,000 rows, or 23 MB in 8 bits, where the plan had 6.5. That is derived, not measured.
A sharper test of which rows are hot is the next thing to try: two pushes in 25 steps take a row that is four times too cold for hot one time in four.

## Checking it

The checker's marks stay exact, so it finds every lost or doubled step as before. A rotated row's error has no useful bound in one column, so the audit holds the row as a whole: its deviation from a multiple of its pattern may be half of that multiple, or all of it in 2 bits.
Another key's row deviates by over twice as much. That bound is statistical, at 2.6 and 1.9 times the usual error of three roundings. A tower's value may differ from another's by half.

The simulator draws both rotated encodings. Its rows have one column, in which a perpendicular error is none, so its oracles keep their bound of a 126th. It has no tower under an optimizer that is rounded, so 8-bit floats are tested only in a real cluster and by a fuzzer.
