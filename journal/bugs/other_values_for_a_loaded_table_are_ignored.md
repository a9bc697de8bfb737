# Other values for a loaded table were ignored

**Found by** its authors, who had noted it as a limit. A later script's `values=` were neither used nor refused.

**Cause.** The job kept no checksum for a table that began from a load or from its module's weights, since a restart may give the `values=` that the load had replaced.

**Fix.** It keeps the checksum of the first script's `values=` in every case, which is 0 if there were none.

**Cost.** The first launch reads values that a load has replaced. Tables that an earlier release began so still have no checksum.

**Test.** The script of this name, and `tests/python/adapter/test_tables_given_rows.py`.
