# The old model is served after a feature is removed

**Found by** an independent test of the PyTorch adapter. All four strict calls accepted it, and mixed its stale table with the new weights.

**Cause.** A name counted as present if it had a table. A removed feature's table stays in the job.

**Fix.** Where there is a description, it alone says what the model consists of. With `strict=False`, a trainer still takes the table up again.

**Test.** `old_model_is_served_after_a_feature_is_removed.py` in tests/bugs.
