# With memory durability, a replica that falls behind passes its memory

**Found by** an independent test of the core. A nearly full replica that was paused for 2 s, or that lent a checkpoint, reached 420 to 470 MB of 400.

**Cause.** There were two. The primary's share [is fixed](checkpoint_amid_large_steps_overruns_memory.md). The other, by our reading, is that a full shard keeps few rounds and no log, so a replica that is a little behind must rebuild.
With no disk to go back to, it [keeps its old tables](rebuild_overruns_memory.md) meanwhile, and so holds two copies.

**Open.** Freeing the old tables was not tried. `down` must then cope with a replica that has nothing to save.

**Test.** The script of this name.
