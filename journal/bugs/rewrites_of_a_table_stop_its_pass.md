# Rewrites of a Delta table filled its pass

**Found by** an independent test of the data sources.

**Cause.** Each rewritten file was kept for `admit`, up to the limit of 15 MB.

**Fix.** Beyond 8 MB of set-aside files, a rewrite is named as one version. Its files cannot be admitted, so the new
rows of such a `MERGE` are not trained. Retiring makes room for later ones.

**Test.** `rewrites_of_a_table_stop_its_pass.py` in tests/bugs.
