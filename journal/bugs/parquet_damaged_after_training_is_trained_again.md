# Trained Parquet was trained again once its first row group was damaged

**Found by** an independent test of passes over files.

**Cause.** First rows that could not be read passed for other rows.

**Fix.** Such a file is set aside whole if it has as many rows as the one that it was to be compared with.

**Cost.** So is a new file of that length at that path, whose first rows are damaged, until it is mended or renamed.

**Test.** The script of this name.
