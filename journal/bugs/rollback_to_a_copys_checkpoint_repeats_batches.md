# A rollback to a copy's checkpoint repeated batches

**Found by** its authors, who had noted it as a limit. A second job was restored from the first one's checkpoint, and saved its own. After a rollback of the first to that, a loop over a list began again.

**Cause.** A restore into a new job kept the position only of a name with a cursor. So the copy's checkpoint held the loop's steps, and said that it had none.

**Fix.** A restore puts the other positions into the archive, where those of long-gone names were already. No format or rule changes.

**Cost.** The restored job's `status` counts those names among its unlisted workers. A copy that 0.8.0 has restored still lacks them.

**Test.** The script of this name.
