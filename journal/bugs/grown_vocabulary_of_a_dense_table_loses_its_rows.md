# A grown vocabulary of a dense table loses its rows

**Found by** an independent test of the PyTorch adapter. `Optimizer` advised `load(strict=False)`, which took none of the trained rows.

**Cause.** Only a sparse table counted as grown.

**Fix.** `load` takes the first rows of any embedding that has grown. `Optimizer` still refuses, since a dense table has a fixed size, and its advice now works.

**Test.** `grown_vocabulary_of_a_dense_table_loses_its_rows.py` in tests/bugs.
