# `predict` scored a header that has no label column

**Found by** the author of the fix of [bare_model_scores_the_header](bare_model_scores_the_header.md). Every score was one line late.

**Cause.** A model whose data had no header knows no column names. With no word in the label's place, a header looks like a row of categories.

**Fix.** The model does know which values it has met, since the others have their initial rows. A first line of words that it has never met is refused, if one of them has no digit or the rows below all have a number.
If another of the first 200 rows is like that, such rows are ordinary in this file, and all are scored.

**Cost.** A first row that really is all new words, in a file with no other such row, is refused too: its bytes are those of a header. A column of labels settles it.
What cannot be seen at all is a header that passes for ids or for known values.

**Test.** The script of this name, and `AFirstLineOfWordsThatTheModelHasNeverMetIsRefused`.
