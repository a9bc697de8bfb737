# A daily clamp after a finished pass was discarded

**Found by** its authors, who had noted it as a limit of [the places of edits](restart_repeats_an_edit_in_mid_pass.md). From the second day on it was lost in silence. Release 0.8.0 ran the script rightly.

**Cause.** Own batches and files after the edit look the same on each day, and were taken for a restart's.

**Fix.** A launch that ends well [tells the job](edits_that_look_like_a_restarts.md), as after a named edit. A later one is refused at its first gradient on that source, if its discarded block has changed anything.

**Set aside.** To refuse whatever the block does would fail the manual's clamp after each loop, which finds nothing to clamp on the next day. To write the edit would repeat it in the rerun of a finished script.

**Cost.** A commit at `close()`. A rank that has closed and trains its own batches again is refused too, and so is a worker with no name or rank that comes after another has closed.

**Left.** [Two cases](clamp_after_a_pass_is_discarded_on_some_days.md).

**Test.** The script of this name, and `test_state_edit_places.py`.
