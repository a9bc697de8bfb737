# A returning feature may have any size

**Found by** an independent test of the clients. A feature came back with a smaller hash size, and its ids found rows that were trained for others.

**Cause and fix.** The description forgot the table's number of rows, as in [returning_layer_loses_its_buffers](returning_layer_loses_its_buffers.md). Now a smaller table is refused, and a grown one gets the module's new rows.
`load(strict=False)` also took the rows of a dense embedding that was left, if the model's was longer, and no longer does.

Nothing records the size of a table that 0.8.0 has left. Its highest key stands in, so a size with no room for a stored row is refused.

**Test.** `returning_feature_may_have_any_size.py` in tests/bugs, and `test_model_changes.py`.
