# A lone name with an apostrophe is split

**Open.** Found by an independent test of the fixes for 0.9.0. `train` and `predict` split an unquoted list of one name if it has an apostrophe, as in `[Levi's 501]`.

**Cause:** a word with a quote anywhere in it counts as quoted. No fix has been tried.

**Test:** `tests/bugs/19-trainer-input/lone_name_with_an_apostrophe_is_split.py`.
