# Open: a failover can fill the disk of a shard that is past its limit

**Found by** an independent test of the fix of [headroom_fills_disks](headroom_fills_disks.md). The tables took 111% of their limit on disks of 400 MB, and each step wrote all of them.
A primary that was paused in such a round ended with "No space left on device", and again at each start. Nothing was lost. At 95% of the limit, 36 such faults held. 0.6.0 fails too.

**Cause**, from the logs that were left and from the code. An abandoned round stays in the log beside the one that replaces it, and the next snapshot finds no room.

**Not fixed.** Only a snapshot frees the log, and none can be taken until a round commits. So a replica that refused the second round would wait for ever. The log would have to be able to drop an abandoned round.

**Test.** The script of this name.
