# An export changes shapes and types

**Found by** an independent test of the clients. To a plain reader of safetensors, a scalar had the shape `[1]`, and BatchNorm's count was float32.

**Cause.** A table cannot tell an empty shape from none, and nothing recorded the type of a buffer that lives in a table.

**Fix.** The export takes both from the model's description, which now has those buffers' types. The table's own values must stay in the file, since a mean of counts need not be whole, and the checksum and `load_export` go by the exact bits.
So `NAME` is rounded as the adapter rounds it, and the float32 values are in `paceline.float32.NAME`.

**Cost.** Such a buffer is in the file twice. A file that has one is in format 3, which earlier releases refuse by its number. An increment now holds the model's buffers in memory while it is made, as a full export does.
A job of 0.8.0 has no types until a trainer has started on it.

**Test.** `export_changes_shapes_and_types.py` in tests/bugs, and `test_serving_exports.py`. `test_formats.py` opens the exports of earlier releases.
