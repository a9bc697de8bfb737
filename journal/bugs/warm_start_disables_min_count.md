# A warm start turned min_count off

**Found by** an independent test of the PyTorch adapter.

**Cause.** `load` made the table a plain parameter, which was then uploaded whole.

**Fix.** A meta table with `min_count` or `expire_after` keeps only the export's rows, and its init.

**Test.** The script of this name.
