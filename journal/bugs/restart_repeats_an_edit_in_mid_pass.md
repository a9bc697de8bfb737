# A restart repeated an edit in mid-pass

**Found by** an independent test of the PyTorch adapter.

**How it showed.** A clamp at an epoch's top was made again on half-trained weights.

**Cause.** A repeatable edit had no place in its script.

**Fix.** The job records the place, and discards the edit of a script that comes after the job has gone on. See [the design](../repeatable-edits.md).

**Cost.** About three commits for each repeatable edit between loops.

**Test.** The script `restart_repeats_an_edit_in_mid_pass.py`, and `test_state_edit_places.py`.
