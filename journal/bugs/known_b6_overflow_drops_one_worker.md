# One worker's overflow did not skip the step for all

It was a known issue. The weight ended at -4 where DDP's is -3. The comparison with DDP overflowed all ranks at once, so it could
not see that. It now draws the ranks.

**Cause:** an overflow was only an empty push, which told nobody.

**Fix:** the step says that it overflowed. A lockstep round with such a step leaves out the tables that learn, does not age rows
and does not move the running norm. Means, such as BatchNorm's, still count. The other workers wait for the commit in
`scaler.step()` and tell their scalers, or their scales would stay higher than DDP's and overflow later. That wait costs the
overlap of the commit with loading the next batch. Step hooks have run by then. A refusal was tried first, but an overflow is how
a scaler ordinarily starts. An error in `step()` also left the scaler's `grad_scale` on the optimizer, which squared the next
step's scale.

**Tests:** `tests/bugs/21-unlike-pytorch/known_b6_overflow_drops_one_worker.py`, and `tests/python/test_torch_overflow.py`.
