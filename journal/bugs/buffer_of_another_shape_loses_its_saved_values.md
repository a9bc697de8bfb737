# A buffer of another shape lost its saved values

**Found by** an independent test of the clients. A buffer with a value for each id was filled in an edit. A run with a larger vocabulary and `strict=False` overwrote it with zeros.

**Cause.** `Layout._judge` let every buffer that is kept as a record change its shape, and then took it for a new one.

**Fix.** It is refused, as the manual said, also if it returns, or becomes a parameter or enters `buffers=`. Such a buffer has no table to drop, so the error
says to resize it in an edit, or to give it another name. Copying the old values into a corner would be a guess at what its sides mean.

**Test.** `tests/python/adapter/test_model_changes.py`.
