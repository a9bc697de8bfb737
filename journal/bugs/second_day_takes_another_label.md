# A later day took another column for the label

**Found by** an independent test of `train`. A table with no header gained a last column of zeros and ones, or a later run left out `--label`. The model was trained on the wrong column.

**Cause.** The label was compared with the model's only under a header.

**Fix.** It is compared by number too. A table that has lost the label's column is refused as well, unless `--label` names another.

A column that is put in among the features of such a table cannot be told from one that is added at the end, which is allowed. The manual now says where to add one.

**Test.** The script of this name, and `TheLabelOfATableWithNoHeaderMovesOnlyIfItIsNamed`.
