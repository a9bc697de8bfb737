# A later day read a column's lists as numbers

**Found by** an independent test of `train`. On a day with no list of three, `3,17` was trained as 3.17, and `predict` then read it so too.

**Cause.** Each file settled afresh what a column's commas mean, and overwrote the model's record.

**Fix.** The first file that shows lists, or has a comma read as part of a number, settles it for the model. A list in a column of numbers is then refused, as it is within one file.
Both ways must hold, or a second run of one command would read its first file otherwise, and train it again.

**Test.** The script of this name, and `AColumnsCommasKeepTheirMeaningFromDayToDay`.
