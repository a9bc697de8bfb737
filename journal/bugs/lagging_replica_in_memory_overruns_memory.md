# A lagging replica with no disk overruns its memory

- **Found by:** an independent test of the core.
- **How it showed:** Under `memory` durability, a nearly full replica that was paused for 2 s took 432 MB of 400.
- **Cause:** No log has the rounds that it missed, so it is rebuilt. With no disk to start from, it [keeps its old tables](rebuild_overruns_memory.md) beside the image.
- **Open.** It could free them, as a replica on disk does. But `down` saves a replica's tables, and would have to know of one that has none. That path guards the only copy of such a job, and we had no time to test a change of it.
- **Test:** `tests/bugs/23-disk-and-memory/lagging_replica_in_memory_overruns_memory.py`.
