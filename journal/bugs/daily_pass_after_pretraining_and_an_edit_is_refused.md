# A day's pass after pretraining and an edit was refused

**Found by** an independent test of the adapter. Release 0.8.0 ran the script rightly.

**Cause.** A named edit after `epochs()` was judged as one at the top of a script. And a discarded repeatable edit could only be answered by a refusal, once a new loop showed that the script was no restart.

**Fix.** The end of `epochs()` is [a place of its own](rerun_repeats_the_edit_between_two_epochs.md). The result of a discarded block is kept until the next loop, and written if a new pass, new epochs or a new named edit follow.
It is still refused if two such blocks have changed one table, since the second has not seen the first.

**Set aside.** Dropping the refusal alone would lose a daily clamp in silence.

**Test.** The script of this name in tests/bugs, and `test_state_edit_places.py`.
