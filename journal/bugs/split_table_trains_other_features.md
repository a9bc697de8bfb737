# A table's pieces with no header trained other features

Found by an independent test of the clients and connectors. After `split`, `train xaa xab` gave an AUC of 0.51, not 0.85.

**Cause:** each file was recognised by itself, and a feature's key comes from its column's name. Nothing compared a file with the data before it.

**Fix:** a file is read after the one before it, or after the model's record. One with no header takes its names if the width and the label's place
agree, and every column keeps its kind. A file that still shares no feature is refused. So is a table after index:value data, also in `predict`.

**Tests:** `tests/bugs/19-trainer-input/split_table_trains_other_features.py`, `ClickFormatsTest.ALaterFileHasTheNamesAndKindsOfTheOnesBefore` and
`ClickFormatsTest.AFileThatWouldTrainOtherWeightsIsRefused`.
