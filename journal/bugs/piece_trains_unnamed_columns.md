# A piece with no header trained the columns with no name

Found by an independent test of [a first fix for split tables](split_table_trains_other_features.md), which was replaced by a refusal.

**Test:** `ClickFormatsTest.AFileThatWouldTrainOtherWeightsIsRefused`.
