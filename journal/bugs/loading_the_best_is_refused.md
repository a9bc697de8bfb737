# Ranks that each loaded their best model were refused

**Found by** an independent test of the PyTorch adapter. The cause and the fix are those of [skipped_load_leaves_other_weights](skipped_load_leaves_other_weights.md).

**Test.** The script of this name.
