# Spaced ids were read as one number

Found by an independent test of the operator's tools. `108 136 154` was 108,136,154, so `train` could not learn such a column, with no warning.

**Cause:** a space passed for a mark of thousands, and only commas had their evidence weighed.

**Fix:** the first file with such cells settles the column for good: `7 12` for lists, `1 050` for numbers. If it shows both, or too little, the run asks for `--multi` or `--number`. A model of an earlier release scores as it did, and its training asks too.

**Left:** fewer than 60 different cells, of which one starts as `12 570` does and none shows a list, are taken for numbers. See also [old models](old_model_misreads_cells.md).

**Tests:** `tests/bugs/19-trainer-input/spaced_ids_are_read_as_one_number.py` and `DoubtfulCellsTest`.
