# A job with the tables `x` and `x.keys` could not be exported

Found by an independent test of the exports.

**Cause.** Dense tables and the parts of sparse ones share the names of one file, and nothing checked that at a declaration.

**Fix.** From ledger rules 9, the ledger refuses the second such table, and a dense one named `__metadata__`, which safetensors reserves. Other names in the file would have broken its plain readers. A job that already has both keeps them: copy one to a new table with `values=`, and drop it.

**Test.** `tests/bugs/49-clients-and-exports/table_names_clash_in_exports.py`.
