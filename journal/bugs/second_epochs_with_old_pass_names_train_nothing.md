# Second epochs with old pass names train nothing

An independent test of the clients found it. A second `epochs()` named its passes by the epoch's number, as the first had. It trained nothing, and its epochs counted as finished, so mending the names did not help.

**Cause:** a finished pass was refused only if another epoch of the same `epochs()` had finished it.

**Fix:** an epoch is refused at its end, before it counts, if each of its loops was over a pass that other `epochs()` have finished. Loops that only score over own batches are left out of that. A pass's record names its epoch already, so a restart or a rerun never meets the condition.

**Weighed:** a refusal at the first such pass would stop a daily script that goes through all its files' passes, and trains the new ones. A pass that was finished outside `epochs()` is still skipped, so that a script can be ported amid its run.

**Cost:** such a daily script is refused on a day with no new pass, as is a rank that has only old passes of its own. That cannot be told from the mistake.

**Test:** `tests/bugs/44-epoch-state/second_epochs_with_old_pass_names_train_nothing.py`.
