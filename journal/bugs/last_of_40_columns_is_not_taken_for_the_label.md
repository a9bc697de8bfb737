# The last of 40 columns is not taken for the label (open)

It is what [another fix](table_of_40_columns_is_taken_for_criteos.md) leaves. With no header, a flag in the first of 40 columns of numbers is trained as the label.

**What failed:** a refusal where both ends could be the label. It [hit Criteo's own table](criteo_with_filled_gaps_is_refused.md), which has the very same cells once its categories are encoded as numbers. `--label 39` says which is meant.

**Tests:** `tests/bugs/51-stated-limits/last_of_40_columns_is_not_taken_for_the_label.py`.
