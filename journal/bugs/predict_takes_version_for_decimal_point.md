# `predict` took a version for a decimal point

**Found by** an independent test of the data sources.

**Cause.** Any column's points outvoted the model's decimal comma.

**Fix.** The model notes the columns that had points beside decimal commas, and their points do not vote. Training goes
only by the file that settled the mark, since a file is known by how it is read. A model of 0.8.0 has no such note until
it reads such a file again.

**Test.** `predict_takes_version_for_decimal_point.py` in tests/bugs.
