# A batch over two files narrowed values

**Found by** an independent test of the passes over files. 5 became True.

**Cause.** pyarrow's safe casts allow such losses.

**Fix.** A cast is kept only if casting back gives the same values. Otherwise the batch ends with the file.

**Test.** `batch_across_files_narrows_values.py` in tests/bugs.
