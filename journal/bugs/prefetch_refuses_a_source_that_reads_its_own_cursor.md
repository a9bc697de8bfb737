# Prefetch refused a source that reads its own cursor

**Found by** an independent test of this release's fixes. A generator that begins by reading `worker.cursor` had its first cursor refused.

**Cause.** The loop asked whether cursors were in use as it was made, before the generator's first line.

**Fix.** It asks before each early draw.

**Cost.** None.

**Test.** The script of this name.
