# Rounding what crosses a link

## The problem

At full size every value crossed the links in 32 bits, and the links set the pace. A study in one process had found that the race's models
forgive 8 bits in rows' sums, with a scale for each row and stochastic rounding, and 16 bits in everything else, but not 8 bits in the tower.
The table option `bf16` could not carry that. It is stored with the table, while the right precision changes from step to step: lockstep and
a lone worker must stay exact, and one worker may want exact steps among others that do not.

## Where the permission lives

| option | verdict |
|---|---|
| In the table's spec, like `bf16` | Not built. A resumed job of 0.7.0 would be declared differently by the new default, and no worker could opt out |
| A field of each step in the manifest | Not built. It is per step and not per table, and the host's sum, the primary's sum and each read would each need their own copy of the rule |
| **A byte in each section's header** | Built. The high byte of `encoding` was always 0, so old logs read as "exact" |

A sum keeps the finest mark of its parts, and a query's mark asks for a narrow answer. One function then rounds a worker's step, a host's sum and a round's delta,
with no catalog. The four places that looked up `bf16` in a catalog went, and that option is now only a mark that every worker sets.

The price is that one exact worker makes its rounds' deltas exact for that table. Two sums a round, one exact and one rounded, would keep the saving, but a
row could then appear twice in a delta, and the optimizers assume that it does not.

## The encoding

A row is a bfloat16 scale and a signed byte for each value: 18 bytes at width 16, or 26 with a hashed key, against the 28 that were planned.
The scale is the row's largest magnitude over 127, rounded up.

- A float32 scale costs two more bytes and gains under 1% of the step.
- A power of two costs one byte less, but doubles the noise's variance on average, and the study did not cover it.
- A byte times a bfloat16 is exact in float32. So decoding has no rounding of its own, and replicas agree whatever their vector width.

Noise costs one hash a row: column i gets the top of `a + i * b`, which is uniform and pairwise independent. The seed is the step's or the round's name,
so nothing depends on a generator's state, and the simulator stays deterministic. Reads round to the nearest, which has half the variance.

`auto` leaves dense tables of under 4,096 values exact. This is caution and not a measurement: a bias near 1,000 would move in steps of 4, and saves no bytes to speak of.

## A wrong guess: what counts as trained

The first version rounded the reads of every table under an optimizer. An outside test then showed a frozen `Embedding.from_pretrained` of item facts,
in an optimizer over `model.parameters()`, giving the category 12345 as 12352. A trained weight adapts to its rounding, and data cannot. Now `auto` rounds a
table's reads only once the worker has pushed to it at a rate above 0, and the adapter also follows `requires_grad` at each step. Going by the last push alone
would need no help from the adapter, but a table that only some batches use would then flip, and each flip to exact drops the rows that were fetched early.

## Keys

Pushes and queries already sent only the bytes in which keys differ. Deltas did not, and now do, in the log too. For row numbers at width 64 in 8 bits
that is 69 bytes a row in place of 74, and for exact rows of width 16, 67 in place of 72.

Hashed keys still take 8 bytes. Sorting n keys and coding the gaps saves about log2(n) - 2 bits, which is just over one byte for the few thousand keys
of a slice: 5% of a row of width 16, for a sort and a permutation of every slice. It was not built.

## Kernels

The roofline is one pass over the float32 side. These are GB/s of float32 on one AMD EPYC core with AVX-512, the best of several passes over 128 MB, on a
machine with a load of 35 to 60 on 32 cores. Repeats differed by up to half.

| width | `memcpy` | encode 8 | decode 8 | encode 16 | decode 16 |
|---|---|---|---|---|---|
| 9 | 7.1 | 1.8 | 10.0 | 10.9 | 9.7 |
| 16 | 7.3 | 5.6 | 11.0 | 11.3 | 9.6 |
| 64 | 7.7 | 9.0 | 10.6 | 11.9 | 9.7 |

GCC vectorises a loop over bytes only for 32 or more at a time, so rows go in fixed blocks of 32, 16 and 8 columns. In the cache, encoding width 16 ran at 2.8 to 4.2 GB/s
with each row's two divisions on its path, and at 6.3 to 6.6 with the scales of 32 rows found together. Copies of the kernel for widths 16 and 64 gave 8.7, and
explicit vector types 8.3. Out of the cache neither differed clearly from the plain loops, so neither was kept. Odd narrow widths stay slow: 20 ns a row.

A primary used to widen each narrow slice as it arrived, into a new buffer. Sums now read the narrow values directly. Two passes remain that could go: a replica widens a delta before
it applies it, and an answer is gathered in float32 before it is narrowed.

Flow control still counts a narrow slice at its float32 size, since the sum that it joins may grow by that much.

## What it gains

Only `bits` differs within a row of the table. These are three runs each of 4e0994ce, under a bound of 3, on one 32-core machine that ran six loads at once.
Its host starved it during each first run. The windows were 14 s, and 26 s for `sparse`, so a figure is good to about a fifth. No run had a violation, a death or a failover.

| load | 32 | 16 | `auto` | 8 |
|---|---|---|---|---|
| `miniature`, goodput in % | 12.6, 9.9, 9.4 | 19.0, 25.4, 22.7 | 28.6, 20.5, 30.9 | 26.1, 43.8, 42.5 |
| `quick` with compute and links ten times slower, goodput in % | 26.1, 31.4, 28.5 | | 42.7, 58.2, 57.0 | |
| `sparse` over limited links, steps a second | 12.3, 12.0, 11.4 | 24.0, 24.3, 24.6 | | 45.2, 42.5, 39.4 |

`sparse` ran with a twentieth of its rows, keys and dense values, on links of 50 Mbit/s and with no disk: 64 workers on 8 hosts, 6 x 3 replicas, and row numbers as keys.
That model gives the figures that were recorded at full size on 1 Gbit/s, 12.4 exact and 24 with `bf16`. So 8 bits stand for 2.2 to 2.6 times ps-lite's best recorded 17.7, though
they were not run at full size. That goal is why `bits=8` reads in 8 bits too: with reads in 16, the servers' outbound links would allow only about 39.

`miniature` misses its goal of 45% by default, and `quick` its 60%. In `miniature` workers send 0.60 bytes for each one saved with 32 bits, and 0.17 to 0.19 with `auto`. They
then receive 0.36 to 0.55, so the download is the limit, on links that are only 60% full. Reading rows in 8 bits brings that to 0.17 to 0.20, and nearly reaches the goal. It is not the default,
because it has not passed the gate on the race's four models. It is the next thing to try.

A step that left its host group used to go in float32, since only sums were rounded. One run of `miniature` on an overloaded machine sent 0.71 bytes for each one saved, which
pointed to it: groups break up just when links are fullest. Such a step is now rounded as it leaves.

## Loss

[The race](figures-up-to-0.9.0.md) has the gate for its four models. The click model of `paceline train` is a harder case in one way: each row holds a linear weight beside
its factors, under one scale. In lockstep, with 4 workers, `--synthetic 400000 --batch 256` and five paired seeds, `--bits 8`, which also reads in 8 bits, changed
the final log loss by +0.12, -0.06, -0.14, -0.07 and -0.05%. The mean is -0.04%, give or take 0.12 at 95%.

## Checking it

A quarter of the simulator's seeds mix workers of 8, 16 and 32 bits. Only the table with an optimizer is rounded, so the additive ones still show each lost
or doubled step exactly. The reference model carries a slack for each weight, which only rounded steps raise. A slice that is staged again must have the same digest.
Those seeds do not clip, because the oracle's ledger would need the rounded norm.
