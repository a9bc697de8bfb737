# Overlapping checkpoints take a backup past its memory

**Found by** an independent test of the core. With `memory_mb = 400` and a table of 112 MB, three checkpoints to a slow destination took one backup to 510 MB. One checkpoint took it to 291.

**Cause.** `ImageCache` keeps up to three images. Each copies the rows that change, and nothing counted those copies.

**Fix.** Before a round changes weights, the apply lane adds up what each lent image will hold after it: the rows copied so far, the round's own, and all of a dense table.
Together they may need the shard's size, or what tables and snapshots leave free of five eighths of the memory. The images that do not fit are freed there and then.
A rebuild's image comes first, and then the oldest, so one copy always ends. The command that lost its image starts again, and prefers a replica that has not dropped it.

**Not chosen.** One image at a time would let scheduled checkpoints crowd each other out where few rows change. Counting after the round is too late for a dense table, which one round copies whole.

**Cost.** With one replica, a second checkpoint of a large, busy shard fails after about half a minute of tries, if the first lasts that long. A replica's own snapshot to disk is not counted.

**Test.** The script of this name, for sparse and dense tables. The backup's peaks were 510 and 527 MB, and are 307 and 302. All three checkpoints end well.
