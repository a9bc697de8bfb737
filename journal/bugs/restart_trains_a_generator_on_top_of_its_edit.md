# A restart trained a generator on top of its edit

**Found by** its authors, who had noted it as a limit.

**Cause.** A stream may leave batches to a later loop, and may come in another order, so a restart passed over none of it.

**Fix.** In `epochs()`, a worker takes a digest of each batch of a stream, and records them as it comes to a named edit. A restart draws batches and leaves them out while they match. From the first that differs, it trains.

**Cost.** A digest for each batch, and about 23 bytes for each in the job's records.

**Left.** Batches that differ, or that hold other objects, [are trained again](kill_amid_own_batches_trains_them_again.md).

**Test.** The script of this name in tests/bugs, `test_state_own_loops.py` and `test_loop_digests.py`.
