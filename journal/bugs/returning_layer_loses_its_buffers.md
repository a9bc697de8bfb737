# A returning layer loses its buffers

**Found by** an independent test of the clients. A script left a layer out with `strict=False`. When the layer came back, it had its trained weights on a new random projection.

**Cause.** The description named only the latest model. Tables went by what the job holds, but buffers and extra state went by the description, so they counted as new and were overwritten.

**Fix.** A description takes over the shapes of all that earlier models have left, in `left_tables` and `left_entries`. A trainer takes those up again, and they must fit. A reader sees them as missing.
A job of 0.8.0 has no such lists, so there a trainer looks for the entry's own record. `paceline table drop` strikes a table from the list, and the next trainer empties the record that a buffer had before it entered `buffers=`.

Two cases had the same cause. A buffer could leave `buffers=` by being absent for one launch, which is now refused. A buffer that became a parameter lost the job's value, and now keeps it.

**Cost.** A launch with new buffers makes one more read. The first trainer after an upgrade writes the description once.

**Test.** `returning_layer_loses_its_buffers.py` in tests/bugs, and `test_model_changes.py`.
