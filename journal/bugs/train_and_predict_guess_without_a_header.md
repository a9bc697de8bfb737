# `train` and `predict` guessed at a table with no header

**Found by** a test of the manual's stated limits, and the decimal mark by reading the code.

| what happened | cause | now refused if |
|---|---|---|
| A column was put in, and those behind it lost their weights | A wider table was taken to have grown at its end | The width has changed, the model knows few of a column's first values, and it knows most of them from the column that it may have been |
| `predict` scored the header `f1,f2` | Words with digits passed for ids | They count the columns, and the model has met none |
| `train` read 1.250 as 1.25 where `predict` read 1250 | Only `predict` discounts versions that came after the model's first file | A cell depends on the mark, and only such a column shows points |

`train` cannot simply read the last case as `predict` does. A file is known by how it is read, so an earlier one might be trained again.

**Cost.** Up to 32 reads of the model for each column and each place that it may have come from, in a file whose width has changed.

**Open.** Columns that shift among like values show nothing. Those that change places in a table of the same width are not looked for,
since a sound table with today's hours beside yesterday's would be refused each day.

**Tests.** The script of this name, `WithNoHeaderColumnsComeAndGoOnlyAtTheEnd`, `AFirstLineThatCountsTheColumnsIsRefused` and
`VersionsThatCameLaterDoNotChangeTheDecimalMark`. `train_misses_changes_that_no_value_shows.py` is open.
