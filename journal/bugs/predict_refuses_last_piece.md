# `predict` refused the piece that the model was last trained on

Found by an independent test of [a first fix for split tables](split_table_trains_other_features.md), which caused it and was replaced by a refusal.

**Test:** `ClickFormatsTest.AFileThatWouldTrainOtherWeightsIsRefused` and `ClickFormatsTest.ALaterDayMustRepeatTheColumnOptions`.
