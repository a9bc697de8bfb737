# A table's batches had their columns in different orders

**Found by** an independent test of the data sources.

**Cause.** Nothing fitted a piece to the table's schema.

**Fix.** `DeltaFile` does, for order, case, types and nested fields. The casts need pyarrow 21.

**Test.** `table_batches_have_other_columns.py` in tests/bugs.
