# With `own_gradients`, a clip before a group's last `step()` reached only that batch

It was on record as a change of 0.10.0 that raises no error. In PyTorch that clip acts on the sum.

**Cause:** each batch's gradient leaves `.grad` at its `step()`.

**Fix:** a change that only the last batch's gradient has is refused, and the error names `clip_norm=` and the step's pre-hook. A change of every
batch stays legal, since a mask is one, so a clip of every batch still acts on each alone.

**Test:** `test_a_clip_that_would_reach_only_a_steps_last_batch_is_refused` in `tests/python/adapter/test_loop_gradients.py`.
