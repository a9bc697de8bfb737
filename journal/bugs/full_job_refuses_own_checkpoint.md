# A job with many small tables refused its own checkpoint

**Found by** an independent test of the operator's tools. With 300 tables under `memory_mb = 64` every push was accepted, but `restore --replace` said that the checkpoint needed 39 MB of a shard's 32.

**Cause.** There were two. The estimate rounded a table's first page up to a power of two rows, past the size of a page. And it counted the unused part of each table's last page, which a push is not judged by: equal tables begin a page in the same round, and so pass the eighth that a restore allows.

**Fix.** A checkpoint is measured by its rows, as pushes are. The first page's size, which `table set` also uses, is capped.

**Cost.** A restore may pass the limit by one page of 64 kB for each table, as training may.

**Test.** `tests/bugs/23-disk-and-memory/full_job_refuses_own_checkpoint.py`. Its `--second-page` shows the second cause: at `memory_mb = 86`, 0.4.0 says that the checkpoint needs 49 MB of 43. At 80 the shard refuses pushes before any table begins a second page, and the checkpoint is restored, so that limit does not show it.
