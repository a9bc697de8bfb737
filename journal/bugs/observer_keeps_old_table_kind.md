# An observer could not read a name that had gone to a table of the other kind

Found by an independent test of the Python client. After a dense table was dropped and declared again as sparse, each read by name said that it is dense.

**Cause:** the request was checked against the remembered shape before the part that asks the job again after a refusal.

**Fix:** a request that fails that check asks again too.

**Test:** `tests/bugs/25-client-hangs/observer_keeps_old_table_kind.py`.
