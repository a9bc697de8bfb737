# A kept `--ignore 1` dropped another column

Found by an independent test of [a first fix for split tables](split_table_trains_other_features.md), which caused it and was replaced by a refusal.

**Test:** `tests/bugs/19-trainer-input/ignored_number_hits_another_column.py`.
