# New data under an unfinished pass was skipped

**Found by** its authors, who had noted it as a limit. Half of a second day's rows were never trained.

**Cause.** A pass with no fingerprint was refused only if it was finished.

**Fix.** The job refuses it too if it has saved items, was last used before this worker connected, and no worker of it is still connected.
"Before" goes by the count of members, which only rises, also through a restore. Versions start again there.

**Cost.** Outside `epochs()`, a whole fleet's restart in mid-pass needs a fingerprint, as one after a finished pass did. It can be added at the restart.

**Left.** A worker that comes just after a kill needed [another fix](new_data_just_after_a_kill_is_skipped.md).
A pass that an earlier release began goes on once without one. A fingerprint that stays the same for other data [cannot be seen](finished_name_skips_other_data.md).

**Test.** `k3_new_data_under_an_unfinished_pass_is_skipped.py` in tests/bugs. `tests/python/test_passes.py` has the workers that may go on.
