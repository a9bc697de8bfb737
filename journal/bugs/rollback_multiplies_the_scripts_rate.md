# A rollback multiplied the script's rate

Found by an independent test of the PyTorch adapter. A rollback past `paceline lr` took a running trainer from 0.05 to 5.

**Cause:** the multiple was kept while the table's rate went back.

**Fix:** [One formula](../one-formula-for-rates.md). Each push goes by the ledger's rate at its clock.

**Test:** `tests/bugs/41-rates/rollback_multiplies_the_scripts_rate.py`.
