# A restart amid the start read its `values=` twice

**Found by** an independent test of the clients. Rank 0 was killed amid its upload. Its restart uploaded all rows, and then failed because its iterator was spent.

**Cause.** A table that an earlier worker set out to make is written again after its declaration, since that worker's may have arrived first. That was
also done if this worker's own load had filled it.

**Fix.** A load reads its rows to the end only if they count, so the declarer notes those tables, and they are not written again. This also halves the upload.
Declaring them empty and then assigning would have skipped the load's check of `max_rows`.

**Test.** `tests/python/adapter/test_tables_given_rows.py`.
