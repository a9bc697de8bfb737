# Snapshots of very wide rows still took a replica past its memory

**Found by** an independent test of the fix for [snapshots_overrun_memory](snapshots_overrun_memory.md).

**Cause.** The limit on pinned copies was checked every 256 keys, whatever their width.

**Fix.** It is checked every 256 KB of rows.

**Test.** `snapshots_overrun_memory.py --wide`.
