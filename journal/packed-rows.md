# Rows stored in 16 bits

Under a row-wise optimizer nearly all of a table is its weights. `store_bf16` keeps them as bfloat16, which has float32's range and shares its
conversions and its noise with [the wire's rounding](rounding.md). `benchmarks/smaller_tables.py` measures it. Of the options below, only the chosen ones were built.

Optimizer state stays float32. An accumulator grows by ever smaller parts of itself, so in 8 bits of precision it would move in rare jumps.

## What seeds the rounding

Rounding to the nearest loses every update below about a 400th of the weight. Rounding at random keeps the mean, but every replica must draw the same numbers.

| A hash of the key and | Verdict |
|---|---|
| The round's version | The first plan. But joins and snapshots take versions too, so two lockstep runs would differ, and so would a restored job from its original |
| The clock | Under a bound, a clock has many rounds. They would share their noise, and their errors would add up in one direction |
| **The table's progress** | Chosen. It rises in every round that trains the table, is alike on all shards, and is in checkpoints |

Additive tables had no progress in their images, since nothing read it. Packed ones now have.

## What images hold

Widening rows on their way into an image would have left every reader of checkpoints as it was. But a disk is budgeted by the tables' bytes in memory, and a rollback by the checkpoint's bytes.
Both would have been wrong by a factor of two. So images and listings hold rows as memory does, two weights to a float. Such a float is finite if its upper half is, so it passes the usual checks.

The width no longer tells a whole row from its weights alone: at `dim` 2 with a row-wise optimizer, both take two floats. So packed sections have a plane of their own.
Only exports unpack them. A follower stores them as they come. A loaded export is packed again, unless its table has a moving average, whose values need all 32 bits.

An unwritten row reads as its exact initial value, so that `initial_rows` and exports need not know of the option. Its first push rounds it.

## What it costs

We expected unpacking and packing to slow each row. On tables far larger than the cache, reads and updates at width 64 were faster, probably since they touch half the memory.
At width 16, one run showed no difference. We did not time a table that fits the cache. The loss of a factorization machine rose by 0.00 to 0.02% over three seeds. Long runs and DLRMs were not tried on the servers.
