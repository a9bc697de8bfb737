# Any table of 40 columns was taken for Criteo's

Found by an independent test of the operator's tools. Words in its first columns were refused, and a flag in the first was trained as the label. Amounts in its last 26 became categories.

**Cause:** only the width and the first cell were looked at.

**Fix:** the cells of the first 200 lines must fit too. A model's earlier data comes before that, so that its files are all read alike, and so does an option that names a column such as `c3`.

**Left:** [a flag before 13 numbers](last_of_40_columns_is_not_taken_for_the_label.md) is still trained as the label.

**Tests:** `tests/bugs/19-trainer-input/table_of_40_columns_is_taken_for_criteos.py` and `DoubtfulCellsTest.FortyColumnsAreCriteosOnlyIfTheirCellsFit`.
