# `epochs()` called a formula that has state

Found by an independent test of the fixes, before their release. It came with [an attempt that is undone](restart_with_growing_batches_is_refused.md).

**Test:** `epochs_calls_a_formula_that_has_state.py`.
