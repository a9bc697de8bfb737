# A guarded stop was refused after a short cut

Found by an independent test of the fixes, before their release. Two ranks ended a phase together with `if not worker.stopped: worker.stop_job()`. One's link was down for half a second, and its call raised. So did calls amid a change of coordinator.

**Cause.** [The fix for a monitor that was cut off](stop_of_a_cut_off_worker_is_swallowed.md) had the ledger refuse every request that came after the next phase had saved a step.

**Fix.** That holds only for a worker that has never asked for a step. A rank's late request counts as the same stop again, so [one that meant the next phase](stop_counts_as_an_unheard_one.md) ends nothing.

**Tests.** `guarded_stop_is_refused_after_a_short_cut.py`, and `LateStop.IsTheSameStopIfItsRankHasNotHeardOfTheFirst`.
