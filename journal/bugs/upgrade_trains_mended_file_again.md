# After the upgrade, a good copy trained a damaged file's sound rows again

Found by an independent test of the upgrade from 0.3.0. 2,000 of 3,000 rows were trained twice, and the warning stayed.

**Cause:** a good copy finds the damaged file by its path and layout, and 0.3.0 kept neither for Parquet.

**Fix:** such a file is found by its name and its number of rows.

**Test:** `FileHistory.AGoodCopyMendsParquetThatAnEarlierReleaseSetAside`. The case itself was run again with both releases.
