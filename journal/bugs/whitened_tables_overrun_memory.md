# Whitened tables overran the memory

- **Found by:** an independent test of the core.
- **How it showed:** 900 empty tables of width 4,096 took a replica to 480 MB of 400.
- **Cause:** A declaration reserved only dense floats, and each such table has 512 KB of moments on every shard.
- **Fix:** A declaration or a change of optimizer reserves them.
- **Test:** `TableChanges.WhiteningNeedsRoomForItsMoments`.
