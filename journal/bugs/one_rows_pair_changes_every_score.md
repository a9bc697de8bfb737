# One row changed the other rows' scores

**Found by** an independent test of the operator's tools. One cell `3,5` in a column of tags had `predict` read every price `1,250` as 1.25. One `1,2,3` made lists of its column's other cells.

**Cause.** A file's first lines chose the decimal mark, even against the model's, and any cell could show that a column holds lists.

**Fix.** If a file's cells outvote the model, each row is also read by the model and its own cells alone. If a feature then differs, the file is refused, and the error names both cells. At first every file was checked so, which [refused sound ones](predict_refuses_the_file_that_it_trained_on.md).

**Cost.** A sound file is refused if a row needs another to be understood: `1,250` as its only fraction in a file with the other decimal mark, or `1,250` beside `1,2,3` in a column that the model knows with no lists.

**Rejected.** To keep to the model's mark, which would misread such a file in silence.

**Tests.** The script of this name, and `ARowIsNotScoredByAnothersDecimalMark` and `ARowIsNotScoredByAnothersList`.
