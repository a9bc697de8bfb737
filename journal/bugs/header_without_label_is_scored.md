# Open: `predict` scores a header that has no label column

**Found by** the author of the fix of [bare_model_scores_the_header](bare_model_scores_the_header.md).

**Cause.** A model whose data had no header knows no column names. With no word in the label's place, a header looks like a row of categories.

**Tried.** That fix knows a header by its label. Nothing was tried for one that has none.

**Test.** The script of this name.
