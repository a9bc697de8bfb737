# Expired admission counts kept a shard full

**Found by** an independent test of the core.

**Cause.** Counts aged only when a new key was applied, and a full shard refuses exactly those.

**Fix.** A table with counts is swept too, which frees the old generations, and its counts are among the bytes that expiry can free. No read, image or digest changes.

**Test.** The script of this name.
