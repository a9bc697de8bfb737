# A restore left no room for a dense table's pushes

Found by an independent test of the operator's tools. Plain steps then took a server to 769 MB of 600.

**Cause:** only a declaration counted the rounds that a dense table causes.

**Fix:** a restore into a new job is refused if the dense tables and their rounds pass a server's whole memory. A declaration's stricter
rule would have kept a checkpoint of 0.3.0 out of a job of the size that made it.

**Test:** `tests/bugs/23-disk-and-memory/restore_skips_dense_room.py`.
