# A damaged snapshot that was set aside fills the disk

**Found by** an independent test of the core. A replica of a nearly full shard healed from a peer, and later ran out of disk.

**Cause.** The disk's budget counts every file in the folder as room that the replica can reuse, but nothing removed `snapshot.damaged`.

**Fix.** Once the replica has a good snapshot again, that file goes with the log's spares when the disk is tight.

**Test.** The script of this name.
