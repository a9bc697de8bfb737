# A list of one name was split at its space

Found by an independent test of the operator's tools. `['New York']` lacked the weights that `['New York', 'Rome']` had trained.

**Cause:** any cell in brackets with no comma was split at spaces, for the sake of NumPy's `[1 2]`.

**Fix:** there, spaces separate only numbers and quoted names, or words under `--multi`. That mends Spark's `[New York]` and NumPy's `['New York' 'Rome']` too. [Old models](old_model_misreads_cells.md) read as before.

**Tests:** `tests/bugs/19-trainer-input/list_of_one_name_is_split_at_its_space.py` and `DoubtfulCellsTest.ANameInBracketsKeepsItsSpaces`.
