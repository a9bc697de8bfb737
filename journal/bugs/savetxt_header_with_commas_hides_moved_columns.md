# Commas in NumPy's header hid moved columns

Found by an independent test of the fixes to `train` and `predict`. With `# label, user, ad` above cells that spaces separated, `predict` missed that two columns had changed places, as 0.8.0 did.

**Cause:** the comment was split only at the table's separator.

**Fix:** it is split at commas if that gives a name to each column.

**Tests:** `tests/bugs/19-trainer-input/savetxt_header_with_commas_hides_moved_columns.py`.
