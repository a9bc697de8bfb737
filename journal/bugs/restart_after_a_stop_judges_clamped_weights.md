Closed in 0.10.0: see [runs, verdicts and reads](../adapter-runs-and-verdicts.md).

# A restart after a stop judges clamped weights

**Found by** its authors, who had noted it as a limit. A run that had stopped after two epochs trained two more.

**Cause.** A repeatable edit [does not end epochs](repeatable_edit_does_not_end_stopped_epochs.md) after `stop_job()`, or if their last loop was left.

**Open.** A preempted script comes to its last clamp in the same way, and would lose the rest of its run.

**Test.** `tests/bugs/32-edits/restart_after_a_stop_judges_clamped_weights.py`.
