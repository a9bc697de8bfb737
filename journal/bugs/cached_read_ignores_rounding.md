# Cached reads gave values that the table never held

Found by an independent test: 257 where a `bf16` table had 256, and infinity where it had the largest float.

**Cause:** the cache added the worker's own pushes to its rows without rounding or saturating.

**Fix:** it fetches such rows again.

**Cost:** a cached row of an additive `bf16` table is fetched again after the worker's own push to it.

**Tests:** `tests/bugs/12-reads-and-pushes/cached_read_ignores_rounding.py`.
