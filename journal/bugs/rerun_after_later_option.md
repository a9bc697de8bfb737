# A later option made the same command train a file twice

Found by an independent test of [a first fix for split tables](split_table_trains_other_features.md), which caused it and was replaced by a refusal.

**Test:** `tests/bugs/19-trainer-input/rerun_after_later_option.py`.
