# Two names of UTC lost rows with drop_last

**Found by** an independent test of the fixes for files. Of files in `UTC` and `+00:00` by turns, no row was trained. No release had this.

**Cause.** [A fix](batch_across_files_drops_a_time_zone.md) ended a batch with its file where the zones' names differed, and `drop_last` skips each short batch.

**Fix.** That fix is undone.

**Test.** The script of this name.
