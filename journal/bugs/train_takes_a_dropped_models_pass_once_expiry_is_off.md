# `train` took a dropped model's pass for its own

Found by an independent test of the fixes, before their release. It came with [an attempt that is undone](train_is_refused_once_expiry_is_taken_off.md).

**Test.** `train_takes_a_dropped_models_pass_once_expiry_is_off.py`.
