# The model's zero_grad(set_to_none=False) stopped momentum

Left by [the fix for the optimizer's call](k26_write_to_a_kept_slice_goes_nowhere.md). A layer that a batch left out stood still, where PyTorch moves it.

**Cause:** `step()` has set the gradients to `None`, so the call left no trace.

**Fix:** the adapter listens to `nn.Module.zero_grad`, and knows for each parameter whether PyTorch would keep zeros. A step that would then move it is refused.
Pushing the zeros would be wrong after a restart, which forgets which layers have had a gradient. A test in `test_tables_gradients.py` pinned the old result, and now clears to `None` on both sides.

**Left:** [zeroing by hand](zeroing_by_hand_stops_momentum.md).

**Test:** `tests/bugs/51-stated-limits/model_zero_grad_stops_momentum.py` and `tests/python/adapter/test_loop_gradients.py`.
