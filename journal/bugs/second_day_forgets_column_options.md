# A second day forgot the first day's column options

Found by an independent test of the clients and connectors. Without `--category` again, a day of 100 rows left `predict` right for 60% of rows, not all.

The cause and the fix are those of [the split table](split_table_trains_other_features.md). The record also keeps the columns that a day lacks.

**Test:** `tests/bugs/19-trainer-input/second_day_forgets_column_options.py`.
