Closed in 0.10.0: see [one step() for each batch](../one-step-for-each-batch.md).

# A clamp on every batch is refused

**Open.** Found by an independent test of the fixes. With `own_gradients=True` and `accumulate=2`, a script assigns a clamped copy to `p.grad` on each batch, and is told to make the change on every batch. 0.8.0 ran it.

**Cause:** the first batch's copy has the gradient's values and version, so it counts as unchanged. A later batch's has another version, so it counts as changed.

**Not tried.** Each change to how copies are told apart [has broken other scripts](replaced_gradient_keeps_its_batches.md), and this error is loud.

**Test:** `clamp_on_every_batch_is_refused.py`.
