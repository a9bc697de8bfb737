# Overlapping checkpoints take a backup past its memory

**Found by** an independent test of the core. With `memory_mb = 400` and a table of 112 MB, three checkpoints to a slow destination took one backup to 510 MB. One checkpoint took it to 291.

**Cause.** `ImageCache` keeps up to three images. Each copies the rows that change, and nothing counts those copies.

**Open.** No fix has been built. One image at a time for a large shard would let scheduled checkpoints crowd out a rebuild, even where few rows change.
The likelier fix sums `FrozenRows::copied_bytes()` and the unshared dense pages into the shard's summary, and drops the newest image past the limit, so that the oldest copy always ends.

**Test.** The script of this name.
