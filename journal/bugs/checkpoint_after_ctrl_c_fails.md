# After Ctrl-C of a checkpoint, the next one fails

**Found by** an independent test of the fix for [checkpoints_overrun_memory](checkpoints_overrun_memory.md), which caused it. With one replica and a large dense model, the second checkpoint failed after eight tries.

**Cause.** An ended command sends no release, so its image stayed for a minute. As the oldest it always won, and each new image gave way.

**Fix.** An image gives way first once all who asked for it have disconnected, or nobody has asked for 3 s. A checkpoint now reminds its sources every second, as a rebuild does.

**Test.** The script of this name.
