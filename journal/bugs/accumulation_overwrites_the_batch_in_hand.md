# Accumulation overwrote the batch in hand

**Found by** an independent test of the adapter. With a `collate_fn` that refills one buffer, half of a pass was trained twice and the rest never.

**Cause.** A step's next batch is loaded before the present one is handed out.

**Fix.** A pass's loader with no workers has its batches copied if it may load ahead.

[The account of batches](../own-batches.md) has the design, what failed and the costs.

**Test.** `accumulation_overwrites_the_batch_in_hand.py` in tests/bugs.
