# Prefetch overwrote the batch in hand

**Found by** an independent test of the client. A source that refills one buffer had its first batch never trained, and its last twice.

**Cause.** The step's read drew the next batch while the body held the source's own object.

**Fix.** A loop that looks ahead copies each batch as it is drawn.

[The account of batches](../own-batches.md) has the design, what failed and the costs.

**Test.** `prefetch_overwrites_the_batch_in_hand.py` in tests/bugs. `tests/python/test_own_batches.py` has cases of the same kind.
