# A batch across two files turned numbers into dates

**Found by** an independent test of the connectors. A column held times in one Parquet file and integers in the next, which became dates in 1970.

**Cause.** A cast was taken to keep the values if casting back restored them.

**Fix.** Integers and times are never joined, so such a batch ends with its file.

**Test.** The script of this name.
