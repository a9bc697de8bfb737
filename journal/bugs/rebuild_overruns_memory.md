# A replica that is rebuilt holds its old and its new tables

**Found by** an independent test of the core. With `memory_mb = 600` and 279 MB of tables, it took 902 MB.

**Cause.** The old tables stayed until the image was on the disk. Its [replay](replay_overruns_memory.md) had taken too much as well.

**Fix.** When the image's first piece has come, a replica whose tables take over an eighth of its memory frees them. Until the image is adopted it turns reads away, and applies, saves and lends nothing.
Its disk is not touched, so if the image breaks off, the server starts the replica again from there, within the same process.

**Cost.** That restart replays the log. With `memory` durability no disk has the tables, so they are kept as before. Only a replica that was paused or cut off has any then.

**Test.** The script of this name, whose peak is now 501 MB, and `Rebuild.StartsAgainFromItsDiskIfTheImageBreaksOff`.
