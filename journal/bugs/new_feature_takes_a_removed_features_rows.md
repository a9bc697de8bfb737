# A new feature takes a removed feature's rows

**Found by** an independent test of the PyTorch adapter. A new `geo.embedding` started from the rows of a removed `embedding`, with no warning.

**Cause.** Any prefix that explained the unmatched names counted as a wrapper, even if the model's other names matched without it.

**Fix.** A wrapper renames all of a model, so such a prefix is refused, with the `names=` for both meanings. That rule alone would refuse the restart of a model that has grown in a new wrapper, whose tables have names of both kinds.
So the description keeps `aliases`, the stored name for each other name that a trainer has used. A prefix is accepted if a trainer has used it, or if it leads to a trainer's names for all the rest.

**Cost.** A description of 0.8.0 has no aliases. There `strict=True` says that the model is the same, and is believed. With `strict=False`, a model that has grown in a new wrapper needs `names=` for one launch.

**Test.** `new_feature_takes_a_removed_features_rows.py` in tests/bugs, and `test_model_changes.py`.
