Closed in 0.10.0: see [the-trainer-is-told-its-columns.md](../the-trainer-is-told-its-columns.md).

# A lone name with an apostrophe is split

**Open.** Found by an independent test of the fixes for 0.9.0. `train` and `predict` split an unquoted list of one name if it has an apostrophe, as in `[Levi's 501]`.

**Cause:** in `IsBareWord`, a word with a quote anywhere in it counts as quoted.

**Not done:** to let a bare word have apostrophes, unless it begins with `b'`. Models whose record already has format 2 were trained on the split name.
They would score it as unseen, and take their own files for new data. So the fix needs one more stored flag for each column.

**Test:** `tests/bugs/19-trainer-input/lone_name_with_an_apostrophe_is_split.py`.
