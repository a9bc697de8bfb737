# A laggard was refused for a pass that later epochs had finished

Found by an independent test of the fixes, before their release. A worker woke in a warm-up epoch that the others had finished, and whose pass their main epochs had since ended. It was told that the epoch had trained nothing.

**Cause:** [the refusal of an epoch with only old passes](second_epochs_with_old_pass_names_train_nothing.md) did not ask whether the epoch was finished already.

**Fix:** a worker that is behind is not refused.

**Test:** `laggard_is_refused_for_a_pass_that_later_epochs_finished.py`.
