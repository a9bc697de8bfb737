# An orderly exit has the script's first edit made again

**Found by** an independent test of the adapter. After Ctrl-C and `close()`, the restart clamped weights in the middle of a pass.

**Cause.** `close()` forgets the unfinished loop, so that a daily script that leaves its loop by `break` has its edit made the next day.

**Open.** No fix has been tried. A caught interrupt and a `break` make the same calls, so keeping the record would refuse that daily script. Give the edit a name.

**Test.** `orderly_exit_repeats_the_top_edit_in_mid_pass.py` in tests/bugs.
