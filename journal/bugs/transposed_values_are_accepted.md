# Values of shape (3, 2, dim) were accepted for keys of shape (2, 3)

A lead of an independent test of the Python client. The rows went to the wrong keys.

**Cause:** only the width of the rows and the count of the values were checked.

**Fix:** the other axes must be the keys', or differ only by joining neighbours, as in a flat list of rows.

**Test:** `test_values_must_be_laid_out_as_their_keys`.
