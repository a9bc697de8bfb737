# A loop of `steps()` that scored with gradients on was not refused

It was on record as a limit of 0.10.0. A restart in that epoch would score only the rest.

**Cause:** only `no_grad` marked a batch as scored.

**Fix:** `eval()` does too. A batch that is run in training mode with gradients on, and is then skipped, makes the same calls as one with a bad
loss, so it is still taken for that.

**Test:** `test_scoring_in_eval_mode_is_refused_with_gradients_on_too` in `tests/python/adapter/test_loop_scoring.py`.
