# Two names of UTC lost rows with drop_last

**Found by** an independent test of the fixes for files. Of files in `UTC` and `+00:00` by turns, no row was trained. No release had this.

**Cause.** [A fix](batch_across_files_drops_a_time_zone.md) ended a batch with its file where the zones' names differed, and `drop_last` skipped each short batch.

**Fix.** That fix was undone. It is back, with the names of UTC as one zone, now that `drop_last` [skips only the last batch](drop_last_skips_the_ends_of_unlike_files.md).

**Test.** The script of this name.
