# A table's pieces with no header trained other features

Found by an independent test of the clients and connectors. After `split`, `train xaa xab` gave an AUC of 0.51, not 0.85.

**Cause:** each file was recognised by itself, and a feature's key comes from its column's name. Nothing compared a file with the data before it.

**Fix:** a file is compared with the one before it, or with the model's record. It is refused if it shares no feature, or if an option
that a column had is left out. So is a table after index:value data, also in `predict`.

**Wrong guess.** At first a file took over the earlier names and kinds. But a pass is named by its parsed examples, so an independent test had the same command train
a file twice, also across an upgrade. A kept `--ignore 1` dropped another column, and `predict` refused a piece with no header. Now nothing changes how a file is read.

**Tests:** `tests/bugs/19-trainer-input/split_table_trains_other_features.py`, `ClickFormatsTest.ALaterDayMustRepeatTheColumnOptions` and
`ClickFormatsTest.AFileThatWouldTrainOtherWeightsIsRefused`.
