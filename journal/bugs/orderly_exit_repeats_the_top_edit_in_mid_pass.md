# An orderly exit has the script's first edit made again

**Found by** an independent test of the adapter. After Ctrl-C and `close()`, the restart clamped weights in the middle of a pass.

**Cause.** `close()` forgets the unfinished loop, so that a daily script that leaves its loop by `break` has its edit made the next day.

**Fix.** `close()` keeps the record if an error is on its way, or if the script has left `epochs()` amid a pass or a loop with cursors. Such an epoch is unfinished by the script's own count.

**Cost.** A daily script that leaves both loops by `break`, and has such an edit, is refused once a day until it names the edit.

**Left.** Outside `epochs()`, a caught interrupt and a daily budget of steps make the same calls, and the second is ordinary use. `repeatable_edit_comes_in_mid_run.py --left` shows it.

**Test.** `orderly_exit_repeats_the_top_edit_in_mid_pass.py` in tests/bugs, and `test_state_edit_places.py`.
