Closed in 0.10.0: see [the-trainer-is-told-its-columns.md](../the-trainer-is-told-its-columns.md).

# `train` and `predict` guessed at a table with no header

**Found by** a test of the manual's stated limits, and the decimal mark by reading the code.

| what happened | cause | now refused if |
|---|---|---|
| `predict` scored the header `f1,f2` | Words with digits passed for ids | They count the columns, and the model has met none |
| `train` read 1.250 as 1.25 where `predict` read 1250 | Only `predict` discounts versions that came after the model's first file | A cell depends on the mark, and only such a column shows points |

`train` cannot simply read the last case as `predict` does. A file is known by how it is read, so an earlier one might be trained again.

**Open.** A column that is put in is taken for one at the end, and those behind it lose their weights. So do columns that change places.

**Tried, and undone.** To refuse a table of another width if one column held the values that the model knew from another. That
[refused sound tables](train_refuses_a_column_at_the_end_beside_a_day.md), and missed a new column that began with zeros or blanks.
Leaving numbers out would not do: dates and weekdays also pass from one column to another as time goes on.

**Tests.** `predict_scores_a_header_that_counts_columns.py`, `AFirstLineThatCountsTheColumnsIsRefused` and
`VersionsThatCameLaterDoNotChangeTheDecimalMark`. The script of this name and `train_misses_changes_that_no_value_shows.py` are open.
