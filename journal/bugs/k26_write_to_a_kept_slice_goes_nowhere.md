# A write to a kept slice went nowhere

**Found by** an independent test of the PyTorch adapter.

**How it showed.** A slice from above the loop was zeroed after it, and the table kept its rows. Also, momentum passed over an unused layer despite `zero_grad(set_to_none=False)`.

**Cause.** Old copies were watched only within an edit, and `set_to_none` was ignored.

**Fix.** Each copy that the script keeps has a checksum, which loops, edits, exports and `close()` compare. A step that lacks a gradient that PyTorch would have kept at zero is refused.

**What did not work.** A weak reference missed a slice that was written and then dropped before `close()`.

**Cost.** A kept copy is read once at each of those. `model.zero_grad(set_to_none=False)` does not pass through the optimizer, so it is still not seen.

**Test.** The script `k26_write_to_a_kept_slice_goes_nowhere.py`, and `test_state_edits.py`.
