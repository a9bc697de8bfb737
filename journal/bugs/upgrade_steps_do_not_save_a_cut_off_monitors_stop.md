# A cut-off monitor's stop is refused though it is in time

**Fixed in 0.10.0:** see [named-stops](../named-stops.md).

**Open.** Found by an independent test of the fixes. An evaluator ends a phase together with a trainer, and its link is down for half a second. Its `stop_job()` raises, and neither `worker.stopped` nor `clear_stop()` avoids that.

**Cause:** its request looks like [one that was meant for the next phase](stop_of_a_cut_off_worker_is_swallowed.md).

**Why that refusal stays:** without it, such a stop ends nothing in silence. An exact fix needs [a name for each stop](stop_counts_as_an_unheard_one.md).

**Test:** `upgrade_steps_do_not_save_a_cut_off_monitors_stop.py`.
