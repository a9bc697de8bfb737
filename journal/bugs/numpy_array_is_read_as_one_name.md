# A NumPy array was read as one name

Found by an independent test of the fixes to `train` and `predict`. `[None 'a' 'b']`, `[b'a' b'b']` and `[1. inf]` lost their values' weights. It was a regression of [another fix](list_of_one_name_is_split_at_its_space.md).

**Cause:** quotes counted only at the array's start, and any part that was not on a short list kept the whole text together.

**Fix:** each part may be quoted. Only a bare word, which NumPy never writes, makes the text one name, as in Spark's `[New York]`.

**Tests:** `tests/bugs/19-trainer-input/numpy_array_is_read_as_one_name.py` and `DoubtfulCellsTest.ANameInBracketsKeepsItsSpaces`.
