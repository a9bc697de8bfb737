# A table inside the disk limit filled the disks, again after each restart

**Found by** an independent test of the core. A dense SGD table of 50 MB, on disks of 300 MB, ended two replicas.

**Cause.** The budget took rounds to be small. Here each was as large as the table: one passed the snapshot's trigger, one was logged too late for the last
snapshot, and one lay in a spare segment, which was removed only after the snapshot that needed its room.

**Fix**, in `replica/archive`. A replica counts the bytes that its log keeps. If another round like the largest recent one would not fit beside two snapshots, it takes none, and
makes room: a backup fetches the round later, and a primary holds its seal. Where room is short, a snapshot first frees the spares, also after a restart. A new dense table also [reserves room for its rounds](dense_table_overruns_memory.md),
but that alone would not have helped sparse tables, or those that exist.

**What failed.** Holding rounds back only during a snapshot passed the script, but not steps without a pause on a table at 93% of the limit: rounds
slipped in between two snapshots. Then a backup that had skipped a round logged it together with two that had waited for it, so
rounds of that size are now taken one by one.

**Cost.** On a short disk there are more snapshots, and the job may wait for one.

**Tests.** The script of this name, with `--rows` too, and `FolderDiskTest.FreesItsSparesAlsoAfterARestart`.
