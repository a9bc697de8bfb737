# A returning feature has a random padding row

**Found by** an independent test of the PyTorch adapter. The feature had an expiry, and was left out of the model for a while.

**Cause.** Only the present model keeps its padding rows alive.

**Fix.** The commit that takes a table into the model again also writes the module's padding row.

**Test.** `returning_feature_has_a_random_padding_row.py` in tests/bugs.
